package policy

// functionCounts has a number for each function, which a cell's summaries copy to the stores as changes. In the zero value, all are zero.
type functionCounts struct {
	// counts has no zero values.
	counts, changes map[string]uint32
}

func (c *functionCounts) setCount(function string, count uint32) {
	if c.counts[function] != count {
		if c.changes == nil {
			c.changes = map[string]uint32{}
		}
		c.changes[function] = count
		c.applyChange(function, count)
	}
}

func (c *functionCounts) applyChange(function string, count uint32) {
	if c.counts == nil {
		c.counts = map[string]uint32{}
	}
	if c.counts[function] = count; count == 0 {
		delete(c.counts, function)
	}
}

func (c *functionCounts) applyChanges(changes map[string]uint32) {
	for function, count := range changes {
		c.applyChange(function, count)
	}
}

func (c *functionCounts) takeChanges() (changes map[string]uint32) {
	changes, c.changes = c.changes, nil
	return changes
}

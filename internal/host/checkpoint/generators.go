package checkpoint

import "github.com/burst-runtime/burst/internal/host/checkpoint/entropy"

// prepareNativeGenerators makes each copy renew the state that the program itself derived from entropy.
func (c *capture) prepareNativeGenerators() error {
	var spans []entropy.Span
	spans, c.process.EntropyCallSites = c.mask.Entropy.Finish(c.memory)
	for _, span := range spans {
		c.process.RandomSeeds = append(c.process.RandomSeeds, Range{span.Address, span.Address + span.Length})
	}
	return nil
}

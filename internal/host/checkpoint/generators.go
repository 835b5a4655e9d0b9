package checkpoint

import "github.com/burst-runtime/burst/internal/host/checkpoint/entropy"

// prepareNativeGenerators makes each copy renew the state that the program itself derived from entropy.
func (c *capture) prepareNativeGenerators() (err error) {
	scanWords := func(within entropy.Span, windowWords int, visit func(address uint64, window []uint64)) {
		for index := range c.areas {
			if part, isWithin := c.areas[index].Intersect(Range{within.Address, within.Address + within.Length}); err == nil && isWithin && c.areas[index].isPrivateData() {
				err = c.scanPrivateWords(part, windowWords, visit)
			}
		}
	}
	var spans []entropy.Span
	spans, c.process.EntropyCallSites = c.mask.Entropy.Finish(entropy.StoppedProcess{
		Memory: c.memory, ScanWords: scanWords, Constants: c.target.SeedConstants, HasBootstrap: c.target.HasBootstrap,
	})
	for _, span := range append(spans, c.target.GeneratorStates...) {
		c.process.RandomSeeds = append(c.process.RandomSeeds, Range{span.Address, span.Address + span.Length})
	}
	c.process.SeedCopies = findSeedCopies(c.memory, c.process.RandomSeeds)
	return err
}

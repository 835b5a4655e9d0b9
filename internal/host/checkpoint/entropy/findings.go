package entropy

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

// Descriptions of barriers.
const (
	randomValue    = "a random value"
	possibleValue  = "a generator that may have given a random value"
	variableValues = "values of a generator whose seed differs between processes"
)

// Findings is what a process has done with entropy.
type Findings struct {
	// Renewed is the memory that each copy fills with random bytes.
	Renewed  []Span
	Barriers []barrier.Barrier
	// Fingerprints identify the seeds that only a second initialization can classify.
	Fingerprints []string
	// ProcessIDFields are the addresses at which each copy stores its ID.
	ProcessIDFields []uint64
}

func (f *Findings) addBarrier(location, description string) {
	if added := (barrier.Barrier{Kind: barrier.Draw, Location: location, Description: description}); !slices.Contains(f.Barriers, added) {
		f.Barriers = append(f.Barriers, added)
	}
}

// seededGenerator is a generator whose seed may be the same in every process.
type seededGenerator struct {
	location    string
	fingerprint string
	// state is what a copy renews if the seed varies. Without any, such a seed is a barrier.
	state []Span
	// isUsed is set if the generator may have given a value, which is a barrier if the seed varies.
	isUsed bool
}

func computeFingerprint(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:8])
}

// describeStates identifies each generator by its state.
func describeStates(process StoppedProcess, location string, states []Span) (generators []seededGenerator) {
	for _, state := range states {
		fingerprint := computeFingerprint(readBytes(process.Memory, state.Address, int(state.Length)))
		generators = append(generators, seededGenerator{location: location, fingerprint: fingerprint, state: []Span{state}})
	}
	return generators
}

// compareSeeds renews the generators that the first initialization did not have. The
// verdict must be unanimous, because some variable seeds can recur, as those of time + index do.
func (f *Findings) compareSeeds(reference []string, generators []seededGenerator) {
	var variableIndexes []int
	isInReference := map[string]bool{}
	for _, fingerprint := range reference {
		isInReference[fingerprint] = true
	}
	for index, generator := range generators {
		f.Fingerprints = append(f.Fingerprints, generator.fingerprint)
		if reference == nil || isInReference[generator.fingerprint] {
			continue
		}
		variableIndexes, f.Renewed = append(variableIndexes, index), append(f.Renewed, generator.state...)
		if generator.isUsed {
			f.addBarrier(generator.location, variableValues)
		} else if len(generator.state) == 0 {
			f.addBarrier(generator.location, "a generator whose seed differs between processes, and that a copy cannot renew")
		}
	}
	slices.Sort(f.Fingerprints)
	f.Fingerprints = slices.Compact(f.Fingerprints)
	if 0 < len(variableIndexes) && len(variableIndexes) < len(generators) {
		f.addBarrier(generators[variableIndexes[0]].location, "a generator whose seed differed between two initializations while another seed did not")
	}
}

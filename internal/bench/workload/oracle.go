// Package workload describes the functions and events of a benchmark or verification run, deploys
// the functions, and computes the right answer to an event without holding a function's state.
package workload

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/burst-runtime/burst/examples/heap"
	"github.com/burst-runtime/burst/examples/payment/authorize"
)

const (
	keyCount     = 100_000
	zipfExponent = 1.1
)

// Event and Answer are the input and output of every example function.
type (
	Event  = authorize.Event
	Answer = heap.Answer
)

// NewKeyGenerator returns the key distribution of every profile: Zipf 1.1 over 100,000 keys.
func NewKeyGenerator(random *rand.Rand) *rand.Zipf {
	return NewZipf(random, keyCount)
}

// NewZipf returns a Zipf 1.1 distribution over [0, valueCount).
func NewZipf(random *rand.Rand, valueCount int) *rand.Zipf {
	return rand.NewZipf(random, zipfExponent, 1, uint64(valueCount-1))
}

// EncodeEvent returns the event as JSON, padded to sizeBytes with a field that handlers ignore.
// The padding is random text, so compression cannot remove it.
func EncodeEvent(event Event, sizeBytes int) []byte {
	encoded, _ := json.Marshal(event) // An Event holds only integers.
	const prefix, suffix = `,"padding":"`, `"}`
	paddingBytes := sizeBytes - (len(encoded) - 1 + len(prefix) + len(suffix))
	if paddingBytes <= 0 {
		return encoded
	}
	padded := append(append(make([]byte, 0, sizeBytes), encoded[:len(encoded)-1]...), prefix...)
	for block := getPaddingBlock(); paddingBytes > 0; paddingBytes -= len(block) {
		padded = append(padded, block[:min(paddingBytes, len(block))]...)
	}
	return append(padded, suffix...)
}

var getPaddingBlock = sync.OnceValue(func() []byte {
	block := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	return base64.StdEncoding.AppendEncode(nil, block)
})

// DecodeAnswer parses the body of a successful run.
func DecodeAnswer(body []byte) (Answer, error) {
	var answer Answer
	if err := json.Unmarshal(body, &answer); err != nil {
		return answer, fmt.Errorf("decode answer %.200q: %w", body, err)
	}
	return answer, nil
}

// Oracle checks the answers of one version. It is safe for concurrent use.
type Oracle struct {
	seed            uint64
	computeChecksum func(Event) uint32
	// hasCache is set if computeChecksum is faster the second time.
	hasCache bool
}

// NewOracle returns the oracle for the flat state that seed and stateMB select. It keeps 4 bytes for each page.
func NewOracle(seed uint64, stateMB int) *Oracle {
	// A zero entry has not been computed yet.
	pageCRCs := make([]atomic.Uint32, stateMB*authorize.PagesPerMB)
	getPageCRC := func(pageIndex int) uint32 {
		crc := pageCRCs[pageIndex].Load()
		if crc == 0 {
			page := make([]byte, authorize.PageBytes)
			authorize.FillPage(page, seed, pageIndex)
			crc = crc32.ChecksumIEEE(page)
			pageCRCs[pageIndex].Store(crc)
		}
		return crc
	}
	return &Oracle{seed, func(event Event) uint32 { return authorize.ComputeChecksum(event, len(pageCRCs), getPageCRC) }, true}
}

// Prepare makes a later check of event cheap.
func (o *Oracle) Prepare(event Event) {
	if o.hasCache {
		o.computeChecksum(event)
	}
}

// ComputeAnswer returns the deterministic fields of the answer to event.
func (o *Oracle) ComputeAnswer(invocationID string, event Event) Answer {
	return Answer{Answer: authorize.Answer{InvocationID: invocationID, Seed: o.seed, Key: event.Key, Checksum: o.computeChecksum(event)}}
}

// Check returns an error if actual is not this version's answer to the invocation.
func (o *Oracle) Check(invocationID string, event Event, actual Answer) error {
	actual.RunID, actual.EnteredNs, actual.ReturnedNs, actual.WorkNs, actual.MajorFaults = "", 0, 0, 0, 0
	if expected := o.ComputeAnswer(invocationID, event); actual != expected {
		return fmt.Errorf("expected answer %+v, actual %+v", expected, actual)
	}
	return nil
}

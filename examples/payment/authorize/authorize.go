// Package authorize is the handler of the payment example: an ordinary aws-lambda-go function that
// scores a card against a large in-memory risk table, which it builds once, at deploy.
//
// It has the same environment, event and answer as the seat-hold example:
//
//	STATE_SEED       selects the contents of the table (default 1)
//	STATE_MB         size of the table in MiB (default 300)
//	WITNESS_ADDRESS  optional HOST:PORT that is told when each run starts and ends
package authorize

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"log"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-lambda-go/lambdacontext"
)

// WitnessTimeout is how long both examples wait for the witness.
const WitnessTimeout = 5 * time.Second

// Event is the input of one invocation.
type Event struct {
	// Key selects the 16 scattered pages that the handler reads.
	Key uint64 `json:"key"`
	// HoldMs is the time to keep the sandbox busy after the reads.
	HoldMs int64 `json:"hold_ms"`
	// SpinMs is the CPU time that the functions in examples/heap use after the reads.
	SpinMs int64 `json:"spin_ms,omitempty"`
	// ScanPages is the number of additional pages to read from the start of the table.
	ScanPages int `json:"scan_pages,omitempty"`
}

// Answer is the output of one invocation. Times are Unix times on the host's wall clock.
type Answer struct {
	InvocationID string `json:"invocation_id"`
	// RunID is random, so it distinguishes two runs of one invocation.
	RunID      string `json:"run_id"`
	Seed       uint64 `json:"seed"`
	Key        uint64 `json:"key"`
	Checksum   uint32 `json:"checksum"`
	EnteredNs  int64  `json:"entered_ns"`
	ReturnedNs int64  `json:"returned_ns"`
}

type service struct {
	seed           uint64
	table          []byte
	witnessAddress string
}

// Serve builds the table and serves invocations. It does not return.
func Serve() {
	s := &service{
		seed:           readSetting("STATE_SEED", "1"),
		table:          make([]byte, readSetting("STATE_MB", "300")<<20),
		witnessAddress: os.Getenv("WITNESS_ADDRESS"),
	}
	for pageIndex := range len(s.table) / PageBytes {
		FillPage(s.getPage(pageIndex), s.seed, pageIndex)
	}
	lambda.Start(s.handle)
}

func readSetting(name, defaultValue string) uint64 {
	value, err := strconv.ParseUint(cmp.Or(os.Getenv(name), defaultValue), 10, 64)
	if err != nil {
		log.Fatalf("read %s: %v", name, err)
	}
	return value
}

func (s *service) getPage(pageIndex int) []byte {
	return s.table[pageIndex*PageBytes:][:PageBytes]
}

func (s *service) handle(ctx context.Context, event Event) (Answer, error) {
	answer := Answer{EnteredNs: time.Now().UnixNano(), RunID: rand.Text(), Seed: s.seed, Key: event.Key}
	if invocation, ok := lambdacontext.FromContext(ctx); ok {
		answer.InvocationID = invocation.AwsRequestID
	}
	s.notifyWitness("start", answer)
	answer.Checksum = ComputeChecksum(event, len(s.table)/PageBytes, func(pageIndex int) uint32 {
		return crc32.ChecksumIEEE(s.getPage(pageIndex))
	})
	time.Sleep(time.Duration(event.HoldMs) * time.Millisecond)
	s.notifyWitness("end", answer)
	answer.ReturnedNs = time.Now().UnixNano()
	return answer, nil
}

// notifyWitness sends one line and waits for the reply. An unreachable witness is not an error.
func (s *service) notifyWitness(stage string, answer Answer) {
	if s.witnessAddress == "" {
		return
	}
	connection, err := net.DialTimeout("tcp", s.witnessAddress, WitnessTimeout)
	if err != nil {
		return
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(WitnessTimeout))
	_, _ = fmt.Fprintln(connection, stage, answer.InvocationID, answer.RunID)
	_, _ = connection.Read(make([]byte, 1))
}

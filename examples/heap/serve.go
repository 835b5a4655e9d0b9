package heap

import (
	"context"
	"hash/crc32"
	"io"
	"log"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-lambda-go/lambdacontext"

	"github.com/burst-runtime/burst/examples/payment/authorize"
)

// Answer adds what a run measured of itself.
type Answer struct {
	authorize.Answer
	// WorkNs is the time from the handler's entry until it had read its records.
	WorkNs int64 `json:"work_ns,omitempty"`
	// MajorFaults counts the pages that the process waited for, from the restore or the previous run until then.
	MajorFaults int64 `json:"major_faults,omitempty"`
}

// readFunc writes the lines for key.
type readFunc func(w io.Writer, key uint64) error

// Serve builds the state of a shape that is written in Go, and serves invocations. It does not return.
func (s Shape) Serve() {
	seed, seedErr := strconv.ParseUint(os.Getenv("STATE_SEED"), 10, 64)
	recordCount, countErr := strconv.Atoi(os.Getenv("RECORD_COUNT"))
	if seedErr != nil || countErr != nil {
		log.Fatal("STATE_SEED and RECORD_COUNT must be integers")
	}
	read, reportedFaultCount := s.build(records{seed, recordCount}), int64(0)
	lambda.Start(func(ctx context.Context, event authorize.Event) (answer Answer, err error) {
		enteredAt, hash := time.Now(), crc32.NewIEEE()
		if err := read(hash, event.Key); err != nil {
			return answer, err
		}
		answer.WorkNs = int64(time.Since(enteredAt))
		var usage syscall.Rusage
		err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		answer.MajorFaults, reportedFaultCount = usage.Majflt-reportedFaultCount, usage.Majflt
		for end := getCPUTime(usage) + time.Duration(event.SpinMs)*time.Millisecond; err == nil && getCPUTime(usage) < end; {
			err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		}
		time.Sleep(time.Duration(event.HoldMs) * time.Millisecond)
		invocation, _ := lambdacontext.FromContext(ctx)
		answer.Answer = authorize.Answer{
			InvocationID: invocation.AwsRequestID, Seed: seed, Key: event.Key, Checksum: hash.Sum32(),
			EnteredNs: enteredAt.UnixNano(), ReturnedNs: time.Now().UnixNano(),
		}
		return answer, err
	})
}

func getCPUTime(usage syscall.Rusage) time.Duration {
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Command gofunction is a multi-threaded function whose event names an operation.
package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	legacyrand "math/rand"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
	"golang.org/x/sys/cpu"
)

var (
	garbage [][]byte
	seeded  = *rand.NewChaCha8([32]byte{1})
)

func main() {
	for range 64 {
		garbage = append(garbage, slices.Repeat([]byte{0xa5}, 512<<10))
	}
	drawOnManyThreads()
	seeded.Uint64()
	if os.Getenv("INIT") != "" {
		_ = post()
	}
	switch os.Getenv("HANDLER") {
	case "slow-decoder":
		lambda.Start(func(event slowEvent) ([]time.Time, error) { return reportTimes(event.decodedAt), nil })
	case "interface":
		lambda.Start(rawHandler{})
	default:
		lambda.Start(handle)
	}
}

// slowEvent delays the client between its read of an event and its call of the handler, as page faults do.
type slowEvent struct{ decodedAt time.Time }

func (e *slowEvent) UnmarshalJSON([]byte) error {
	time.Sleep(50 * time.Millisecond)
	e.decodedAt = time.Now()
	return nil
}

type rawHandler struct{}

func (rawHandler) Invoke(context.Context, []byte) ([]byte, error) {
	return json.Marshal(reportTimes(time.Time{}))
}

// reportTimes returns the bounds of the handler's entry.
func reportTimes(earliest time.Time) []time.Time {
	defer time.Sleep(50 * time.Millisecond)
	return []time.Time{earliest, time.Now()}
}

func handle(operation string) (any, error) {
	switch operation {
	case "random":
		return drawOnManyThreads(), nil
	case "seeded":
		return fmt.Sprint(seeded.Uint64()), nil
	case "reuse-memory":
		return countNonzeroInFreshMemory(), nil
	case "post":
		return nil, post()
	case "has-avx2":
		return cpu.X86.HasAVX2, nil
	}
	return operation, nil
}

// post leaves an idle connection to the URL in INIT. net/http does not repeat a POST that fails on one.
func post() error {
	response, err := http.Post(os.Getenv("INIT"), "text/plain", strings.NewReader("body"))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func drawOnManyThreads() []string {
	draws := make([][]string, 8)
	var group sync.WaitGroup
	for i := range draws {
		group.Go(func() {
			draws[i] = []string{fmt.Sprint(rand.Uint64()), fmt.Sprint(legacyrand.Int63()), cryptorand.Text()}
			time.Sleep(time.Millisecond)
		})
	}
	group.Wait()
	return slices.Concat(draws...)
}

func countNonzeroInFreshMemory() (count int) {
	garbage = nil
	runtime.GC()
	debug.FreeOSMemory()
	for range 64 {
		block := make([]byte, 512<<10)
		garbage = append(garbage, block)
		for _, value := range block {
			if value != 0 {
				count++
			}
		}
	}
	return count
}

// Command entryfaults is a function whose handler reads 16 MiB of pseudorandom bytes, and returns the number of pages
// that the process had waited for before that. With RAW_HANDLER set, it implements lambda.Handler.
package main

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/aws/aws-lambda-go/lambda"
)

var table = make([]byte, 16<<20)

func countFaults(context.Context, struct{ Seat int }) (int64, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	table[0] = byte(crc32.ChecksumIEEE(table))
	return usage.Majflt, err
}

type rawHandler struct{}

func (rawHandler) Invoke(ctx context.Context, _ []byte) ([]byte, error) {
	count, err := countFaults(ctx, struct{ Seat int }{})
	if err != nil {
		return nil, err
	}
	return json.Marshal(count)
}

func main() {
	rand.NewChaCha8([32]byte{}).Read(table)
	if os.Getenv("RAW_HANDLER") != "" {
		lambda.Start(rawHandler{})
	}
	lambda.Start(countFaults)
}

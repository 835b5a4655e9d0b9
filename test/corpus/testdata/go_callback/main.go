// This program draws during initialization in the way that its handler's name selects.
package main

import (
	"os"

	"github.com/aws/aws-lambda-go/lambda"

	"github.com/burst-runtime/burst/test/corpus/testdata/go_callback/workers"
)

func main() {
	if os.Getenv("_HANDLER") == "select" {
		lambda.Start(listChoices)
	}
	id := workers.Register()
	lambda.Start(func() (string, error) { return id, nil })
}

func listChoices() (choices string, _ error) {
	ready := make(chan bool)
	close(ready)
	for range 128 {
		select {
		case <-ready:
			choices += "a"
		case <-ready:
			choices += "b"
		}
	}
	return choices, nil
}

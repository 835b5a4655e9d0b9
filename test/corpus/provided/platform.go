package main

import (
	cryptorand "crypto/rand"
	"fmt"
	oldrand "math/rand"
	"math/rand/v2"
	"net/http"
	"os"
)

// newRandom draws from each default generator, before the snapshot too.
func newRandom() handler {
	draw := func(int) any {
		return map[string]string{
			"crypto/rand":  cryptorand.Text(),
			"math/rand":    fmt.Sprint(oldrand.Uint64()),
			"math/rand/v2": fmt.Sprint(rand.Uint64()),
		}
	}
	draw(0)
	return draw
}

// newHooks chooses its own snapshot point. What follows runs in each copy.
func newHooks() handler {
	stages := []string{"before"}
	readBody(must(http.Get("http://" + os.Getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/restore/next")))
	stages = append(stages, cryptorand.Text())
	return func(int) any { return stages }
}

// newEgress fetches URL, and leaves a pooled connection in the snapshot.
func newEgress() handler {
	fetch := func(int) any { return readBody(must(http.Get(os.Getenv("URL")))) }
	fetch(0)
	return fetch
}

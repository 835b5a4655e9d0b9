// Package workers draws in a callback of mime/multipart, whose own draws are harmless.
package workers

import (
	"crypto/rand"
	"mime/multipart"
)

type registry struct{ id string }

func (r *registry) Write(content []byte) (int, error) {
	r.id = rand.Text()
	return len(content), nil
}

// Register returns a random ID.
func Register() string {
	var r registry
	_ = multipart.NewWriter(&r).Close() // Write does not fail
	return r.id
}

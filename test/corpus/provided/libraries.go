package main

import (
	"crypto/sha256"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/zstd"
)

// newZstd continues a compressed stream and its hash.
func newZstd() handler {
	digest := sha256.New()
	encoder := must(zstd.NewWriter(digest))
	compress := func(step int) any {
		for line := range 50_000 {
			must(fmt.Fprintln(encoder, line*step%977))
		}
		check(encoder.Flush())
		return digest.Sum(nil)
	}
	compress(31)
	return compress
}

// newPebble writes to and scans a database that was opened before the snapshot.
func newPebble() handler {
	database := must(pebble.Open("/tmp/database", &pebble.Options{}))
	update := func(step int) any {
		for key := range 2_000 {
			check(database.Set(fmt.Append(nil, key*(step+1)), fmt.Append(nil, step), pebble.NoSync))
		}
		check(database.Flush())
		digest, iterator := sha256.New(), must(database.NewIter(nil))
		for iterator.First(); iterator.Valid(); iterator.Next() {
			must(fmt.Fprintf(digest, "%s=%s;", iterator.Key(), iterator.Value()))
		}
		check(iterator.Close())
		return digest.Sum(nil)
	}
	update(10)
	return update
}

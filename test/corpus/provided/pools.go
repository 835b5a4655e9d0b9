package main

import (
	"bufio"
	cryptorand "crypto/rand"
	"crypto/rsa"
	"hash/crc32"
	"io"
	"math/rand/v2"
)

// newPools reads entropy through buffers, and has random data and a key that are no pools.
func newPools() handler {
	readers := map[string]*bufio.Reader{"default": bufio.NewReader(cryptorand.Reader), "small": bufio.NewReaderSize(cryptorand.Reader, 256)}
	must(rsa.GenerateKey(cryptorand.Reader, 2048))
	data := make([]byte, 2<<20)
	must(io.ReadFull(readers["default"], data))
	expected := crc32.ChecksumIEEE(data)
	draw := func(int) any {
		if crc32.ChecksumIEEE(data) != expected {
			panic("the data has changed")
		}
		values := map[string][]byte{}
		for name, reader := range readers {
			values[name] = make([]byte, 16)
			must(io.ReadFull(reader, values[name]))
		}
		return values
	}
	draw(0)
	return draw
}

// newUnknownState leaves a pool, two generators and an array that bufio has passed through, none of which can be renewed.
func newUnknownState() handler {
	pool, chaCha, pcg, table := fillPool(), newChaCha8(), newPCG(), readTable()
	return func(step int) any { return []any{pool[step:], chaCha.Uint64(), pcg.Uint64(), table[step:]} }
}

//go:noinline
func fillPool() []byte {
	pool := make([]byte, 512)
	must(cryptorand.Read(pool))
	return pool
}

//go:noinline
func newChaCha8() rand.Source {
	var seed [32]byte
	must(cryptorand.Read(seed[:]))
	return rand.NewChaCha8(seed)
}

//go:noinline
func newPCG() rand.Source { return rand.NewPCG(rand.Uint64(), 1) }

//go:noinline
func readTable() []byte {
	table := make([]byte, 4096)
	must(bufio.NewReader(cryptorand.Reader).Read(table))
	return table
}

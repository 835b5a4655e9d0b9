package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand"
	"runtime"
	"time"
)

// newVariableSeeds draws from generators that each fresh process seeds differently.
func newVariableSeeds() handler {
	var seed int64
	check(binary.Read(cryptorand.Reader, binary.LittleEndian, &seed))
	generators := map[string]*rand.Rand{
		"entropy":     rand.New(rand.NewSource(seed)),
		"top-level":   rand.New(rand.NewSource(rand.Int63())),
		"nanoseconds": rand.New(rand.NewSource(time.Now().UnixNano())),
		"seconds":     rand.New(rand.NewSource(time.Now().Unix())),
	}
	onOtherThread := make(chan *rand.Rand)
	runtime.LockOSThread()
	go func() { onOtherThread <- rand.New(rand.NewSource(time.Now().UnixMicro())) }()
	generators["other thread"] = <-onOtherThread
	draw := func(int) any {
		values := map[string]string{}
		for name, generator := range generators {
			values[name] = fmt.Sprint(generator.Uint64())
		}
		return values
	}
	for range 1000 {
		draw(0)
	}
	return draw
}

// newConstantSeeds keeps a key, generators with constant seeds, and data in the memory of freed generators.
func newConstantSeeds() handler {
	discarded := make(chan rand.Source, 1) // keeps the sources off the stack
	for range 50 {
		discarded <- rand.NewSource(time.Now().UnixNano())
		<-discarded
	}
	runtime.GC()
	var blocks [100][]byte
	for index := range blocks {
		blocks[index] = make([]byte, 5000)
	}
	must(cryptorand.Read(blocks[0]))
	checksum := func() (sum uint32) {
		for _, block := range blocks {
			sum = crc32.Update(sum, crc32.IEEETable, block)
		}
		return sum
	}
	expected := checksum()
	constant, reseeded := rand.New(rand.NewSource(1<<50)), rand.New(rand.NewSource(time.Now().UnixNano()))
	reseeded.Seed(1 << 40)
	return func(int) any { return []any{checksum() == expected, constant.Uint32(), reseeded.Uint32()} }
}

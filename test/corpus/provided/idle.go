package main

import (
	"os"
	"runtime"
	"time"
)

// idleHeap holds about 150 MB.
var idleHeap []*seat

type seat struct {
	previous *seat
	_        [15]int
}

// newIdleHeap ends its initialization with much garbage, and with a collection in progress if
// COLLECTING is set. Its handler waits, and reports what has happened to its timers and its memory.
func newIdleHeap() handler {
	var previous *seat
	for index := range 3_000_000 {
		if added := (&seat{previous: previous}); index < 1_000_000 {
			previous = added
			idleHeap = append(idleHeap, added)
		} else {
			idleHeap[0].previous = added
		}
	}
	expiresAt, ticker := time.Now().Add(10*time.Minute), time.NewTicker(10*time.Minute)
	if os.Getenv("COLLECTING") != "" {
		go runtime.GC()
	}
	return func(int) any {
		time.Sleep(time.Second)
		tickCount := 0
		for range 5 {
			select {
			case <-ticker.C:
				tickCount++
			case <-time.After(time.Millisecond):
			}
		}
		return []any{time.Now().After(expiresAt), tickCount, string(must(os.ReadFile("/proc/self/statm")))}
	}
}

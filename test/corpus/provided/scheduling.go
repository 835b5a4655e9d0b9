package main

import (
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// newGoroutines passes a value along goroutines that were parked at the
// snapshot, some on threads of their own, and waits for an earlier ticker.
func newGoroutines() handler {
	first := make(chan int)
	last := first
	for index := range 1_000 {
		input, output := last, make(chan int)
		last = output
		go func() {
			if index%250 == 0 {
				runtime.LockOSThread()
			}
			total := 0
			for value := range input {
				total += value
				output <- total%1_009 + index
			}
		}()
	}
	ticker, distantTimer := time.NewTicker(5*time.Millisecond), time.NewTimer(time.Hour)
	return func(step int) any {
		first <- step
		select {
		case <-ticker.C:
			return <-last
		case <-distantTimer.C:
			return "the distant timer fired"
		}
	}
}

// newPreemption needs the runtime's signals: to stop a loop that never yields,
// to turn a nil dereference into a panic, and to deliver SIGUSR1.
func newPreemption() handler {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	return func(int) (output any) {
		var isDone atomic.Bool
		go func() {
			runtime.GC()
			isDone.Store(true)
		}()
		for !isDone.Load() {
			continue
		}
		check(syscall.Kill(os.Getpid(), syscall.SIGUSR1))
		defer func() { output = []string{(<-signals).String(), recover().(error).Error()} }()
		return buildTree(0, 0).value
	}
}

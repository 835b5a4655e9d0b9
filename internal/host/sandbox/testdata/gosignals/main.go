// Command gosignals is a function with a thread that receives signals while it reads the clock through the vDSO.
package main

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
)

func main() {
	var readCount atomic.Int64
	threadIDs := make(chan int)
	go func() {
		runtime.LockOSThread()
		threadIDs <- syscall.Gettid()
		for {
			time.Now()
			readCount.Add(1)
		}
	}()
	go func() {
		for threadID := <-threadIDs; ; time.Sleep(time.Microsecond) {
			_ = syscall.Tgkill(os.Getpid(), threadID, syscall.SIGURG)
		}
	}()
	// The handler returns once the thread has made progress in this copy.
	lambda.Start(func() (bool, error) {
		for expected := readCount.Load() + 2; readCount.Load() < expected; {
			time.Sleep(time.Millisecond)
		}
		return true, nil
	})
}

package gateway

import (
	"net/http"
	"time"

	"github.com/burst-runtime/burst/internal/frontend/problem"
)

// diskTimeout bounds each operation on a spool's file. A gateway whose disk stalls still answers pings, so its clients would not leave it.
const diskTimeout = 10 * time.Second

func newDiskStallError() error {
	return problem.New(http.StatusServiceUnavailable, "this gateway's disk has not completed an operation for %s; send the request to another gateway", diskTimeout)
}

// runOperation fails after diskTimeout, and at once while an operation of any spool is overdue. operation may outlive a
// call that fails, so it must not use the buffers of that call's caller.
func (s *spool) runOperation(operation func() (int, error)) (int, error) {
	if s.directory.overdueCount.Load() > 0 {
		return 0, newDiskStallError()
	}
	var byteCount int
	var err error
	done := make(chan struct{})
	s.operations.Go(func() {
		defer close(done)
		byteCount, err = operation()
	})
	if !s.directory.waitForOperation(done) {
		return 0, newDiskStallError()
	}
	return byteCount, err
}

// waitForOperation reports whether done closes within diskTimeout. Otherwise the operation is overdue until it does.
func (d *spoolDirectory) waitForOperation(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-time.After(diskTimeout):
		d.overdueCount.Add(1)
		go func() {
			<-done
			d.overdueCount.Add(-1)
		}()
		return false
	}
}

package replication

import (
	"io"
	"sync"
)

// fullDiskGate ends an offline task at its first operation that lacks space. Pebble panics in a goroutine of its own
// after some failed writes, and repeats others without end, so it never sees the error. Instead that operation and all
// later ones block until the process exits, and the task's files can be deleted.
type fullDiskGate struct {
	// mutex is held shared by each operation, and exclusively from the first failure on.
	mutex sync.RWMutex
	// outcomes receives the task's result or the failure.
	outcomes chan error
}

// runTask returns the result of task, or the error of an operation that lacks space. In that case no operation is
// running, and none will start.
func (g *fullDiskGate) runTask(task func() error) error {
	g.outcomes = make(chan error, 2)
	go func() {
		var err error
		defer func() { g.outcomes <- err }()
		defer recoverError(&err)
		err = task()
	}()
	return <-g.outcomes
}

func (g *fullDiskGate) runOperation(operation func() error) error {
	g.mutex.RLock()
	err := operation()
	g.mutex.RUnlock()
	if !isDiskFull(err) {
		return err
	}
	g.mutex.Lock()
	g.outcomes <- err
	select {}
}

// gatedReader makes each read an operation of gate.
type gatedReader struct {
	reader io.Reader
	gate   *fullDiskGate
}

func (r gatedReader) Read(buffer []byte) (count int, err error) {
	err = r.gate.runOperation(func() (err error) { count, err = r.reader.Read(buffer); return err })
	return count, err
}

package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSetupTimeCountsOnlyTheWaitsForChangesOfTheNamespace(t *testing.T) {
	t.Parallel()
	pool := openPool(t)
	private := openNetwork(t, pool)
	openAndClose := func(socketType int) {
		fd, err := private.OpenSocket(unix.AF_INET, socketType, 0)
		assert.NoError(t, err)
		unix.Close(fd)
	}
	opened := make(chan struct{})
	pool.mu.Lock() // delays the namespace
	go func() {
		defer close(opened)
		openAndClose(unix.SOCK_STREAM)
	}()
	assert.Eventually(t, func() bool { return private.GetSetupTime() > 20*time.Millisecond }, time.Minute, time.Millisecond)
	pool.mu.Unlock()
	<-opened

	for _, change := range []func(){
		func() { openAndClose(unix.SOCK_DGRAM) },
		func() { require.NoError(t, private.AllowLocalPort(func() (uint16, error) { return 8125, nil })) },
	} {
		timeBefore := private.GetSetupTime()
		change()
		timeAfter := private.GetSetupTime()
		require.Greater(t, timeAfter, timeBefore)
		change()
		openAndClose(unix.SOCK_STREAM)
		require.Equal(t, timeAfter, private.GetSetupTime())
	}
}

package replication_test

import (
	"testing"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

func TestSingleStoreKeepsWritesAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, []byte("saved"))
	c.Kill(0)
	c.Restart(0)
	c.requireAll(1, []byte("saved"))
}

func TestEachStoreCanBeWipedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	for index := range 3 {
		c.Kill(index)
		c.writeAll(byte(index), []byte("saved"))
		c.Wipe(index)
		c.Restart(index)
		c.WaitFullyReplicated()
	}
	for index := range 3 {
		c.requireAll(byte(index), []byte("saved"))
	}
}

package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestBuildPrefersTheLastHostUntilThatFails(t *testing.T) {
	var builders lastBuilders
	selectEpoch := func(function string) uint64 {
		hosts := []*wire.Member{{Epoch: 1}, {Epoch: 2}, {Epoch: 3}}
		builders.moveToFront(function, hosts)
		return hosts[0].Epoch
	}
	builders.recordSuccess("shop", &wire.Member{Epoch: 3})
	builders.recordSuccess("mail", &wire.Member{Epoch: 4}) // This epoch has ended.
	assert.Equal(t, []uint64{1, 3, 1}, []uint64{selectEpoch("mail"), selectEpoch("shop"), selectEpoch("shop")})
}

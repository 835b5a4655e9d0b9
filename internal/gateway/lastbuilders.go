package gateway

import (
	"slices"
	"sync"

	"github.com/burst-runtime/burst/internal/wire"
)

// maxRememberedBuilderCount is far above the functions that are deployed while a host's caches last.
const maxRememberedBuilderCount = 1024

// lastBuilders sends a function's next build to the host of its last one, which has cached the runtime's chunks and their
// encodings. It forgets a host until that has succeeded again, so that a repeat of a failed deploy may get another.
type lastBuilders struct {
	mutex sync.Mutex
	// epochs is keyed by function.
	epochs map[string]uint64
}

// moveToFront reorders hosts.
func (l *lastBuilders) moveToFront(function string, hosts []*wire.Member) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(hosts, func(host *wire.Member) bool { return host.Epoch == l.epochs[function] }); index > 0 {
		hosts[0], hosts[index] = hosts[index], hosts[0]
	}
	delete(l.epochs, function)
}

func (l *lastBuilders) recordSuccess(function string, host *wire.Member) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.epochs == nil || len(l.epochs) >= maxRememberedBuilderCount {
		l.epochs = map[string]uint64{}
	}
	l.epochs[function] = host.Epoch
}

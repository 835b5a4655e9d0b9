package origin

import (
	"errors"
	"fmt"
	"sync"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

var errNoStores = errors.New("no store is known")

func newControlClient(endpoint *transport.Endpoint, store *wire.Store) wire.OriginClient {
	return wire.NewOriginClient(endpoint.GetNodeConn(store.Name, store.Address, transport.ClassControl))
}

func newBulkClient(endpoint *transport.Endpoint, store *wire.Store) wire.OriginClient {
	return wire.NewOriginClient(endpoint.GetNodeConn(store.Name, store.Address, transport.ClassBulk))
}

// askStores calls every store at once. The reply of a store that fails is nil.
func askStores[Reply any](stores []*wire.Store, ask func(*wire.Store) (*Reply, error)) ([]*Reply, error) {
	if len(stores) == 0 {
		return nil, errNoStores
	}
	replies, failures := make([]*Reply, len(stores)), make([]error, len(stores))
	var calls sync.WaitGroup
	for index, store := range stores {
		calls.Go(func() {
			if replies[index], failures[index] = ask(store); failures[index] != nil {
				failures[index] = fmt.Errorf("%s: %w", store.Name, failures[index])
			}
		})
	}
	calls.Wait()
	return replies, errors.Join(failures...)
}

package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/burst-runtime/burst/internal/wire"
)

// peerLocation says whether one process of another store uses this store's objects. A process never changes its --origin.
type peerLocation struct {
	processID uint64
	isShared  bool
}

// checkMajorityLocation keeps a store with another --origin from acknowledging or deleting chunks. It asks the other stores
// each time, because they may have been restarted with a copy of the prefix.
func (b *bucket) checkMajorityLocation(ctx context.Context) error {
	type outcome struct {
		isShared bool
		err      error
	}
	stores := b.config.Router.Stores()
	outcomes := make(chan outcome, len(stores))
	for _, store := range stores {
		go func() {
			isShared, err := b.compareLocation(context.WithoutCancel(ctx), store)
			outcomes <- outcome{isShared, err}
		}()
	}
	sharedCount, err := 0, error(nil)
	for range stores {
		select {
		case compared := <-outcomes:
			if err = errors.Join(err, compared.err); compared.isShared {
				sharedCount++
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if 2*sharedCount > len(stores) {
			return nil
		}
	}
	if len(stores) == 0 {
		return errNoStores
	} else if err != nil {
		return fmt.Errorf("compare --origin with that of the other stores: %w", err)
	}
	return refusalError{fmt.Errorf("only %d of %d stores have written to %s at %s; give every store the same --origin, with an endpoint of the same server",
		sharedCount, len(stores), b.getLocation(), b.client.EndpointURL())}
}

func (b *bucket) compareLocation(ctx context.Context, store *wire.Store) (isShared bool, err error) {
	if store.Name == b.config.Endpoint.Name() {
		return true, nil
	}
	status, err := getReplicationStatus(ctx, b.config.Endpoint, store)
	if err != nil {
		return false, fmt.Errorf("%s: %w", store.Name, err)
	}
	if known, _ := b.peerLocations.Load(store.Name); known == (peerLocation{status.ProcessId, true}) {
		return true, nil
	}
	if status.Location == b.getLocation() {
		if isShared, err = b.isNewObjectVisible(ctx, store); err != nil {
			return false, err
		}
	}
	b.peerLocations.Store(store.Name, peerLocation{status.ProcessId, isShared})
	return isShared, nil
}

// isNewObjectVisible tells equal names on different servers apart. One server may have several addresses, and a copy of the
// prefix has every older object.
func (b *bucket) isNewObjectVisible(ctx context.Context, store *wire.Store) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*bucketTimeout)
	defer cancel()
	check := &wire.CheckObject{Name: rand.Text()}
	if err := b.putObject(ctx, b.getCheckKey(check.Name), nil); err != nil {
		return false, err
	}
	found, err := newControlClient(b.config.Endpoint, store).FindCheckObject(ctx, check)
	_ = b.client.RemoveObject(ctx, b.name, b.getCheckKey(check.Name), minio.RemoveObjectOptions{}) // An empty object does no harm.
	if err != nil {
		return false, fmt.Errorf("%s: %w", store.Name, err)
	}
	return found.Exists, nil
}

func (b *bucket) getCheckKey(name string) string { return b.prefix + "/checks/" + name }

// foreignStores is a StoreLister of the stores that were last found to have another --origin.
type foreignStores struct{ bucket *bucket }

func (f foreignStores) Stores() []*wire.Store {
	return slices.DeleteFunc(slices.Clone(f.bucket.config.Router.Stores()), func(store *wire.Store) bool {
		known, isKnown := f.bucket.peerLocations.Load(store.Name)
		return !isKnown || known.(peerLocation).isShared
	})
}

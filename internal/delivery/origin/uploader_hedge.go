package origin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// uploadHedgeDelay is how long a reachable store may take for a call before it can be repeated on one other store.
	// The first attempt continues, so that a slow bucket or link cannot make every attempt fail.
	uploadHedgeDelay = 2 * time.Second
	// maxHedgedBatchCount bounds such repetitions. They help if one store is slow, and only add load if the bucket or the
	// replicas that all stores share are slow.
	maxHedgedBatchCount = uploadConcurrency / 8
	// The delay after a failed attempt doubles, since each one makes the stores verify the batch again.
	minUploadRetryDelay = 100 * time.Millisecond
	maxUploadRetryDelay = 2 * time.Second
)

// callAnyStore makes an idempotent call on one store after another, until an attempt succeeds, ctx ends,
// or most stores have refused it for good. Each store has at most one attempt open. A further attempt starts when the open ones are
// all at stores that have missed a probe, or with one of u.hedgeSlots. Each attempt gets wire.ListMemberKeys of the current stores.
func callAnyStore[Reply any](ctx context.Context, u *Uploader, call func(context.Context, *wire.Store, []string) (*Reply, error)) (*Reply, error) {
	type outcome struct {
		store string
		reply *Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, silentStores := make(chan outcome), make(chan string)
	// reachableStores is the subset of openStores that has answered every probe.
	openStores, reachableStores, deniedStores := map[string]bool{}, map[string]bool{}, map[string]bool{}
	maxReachableCount := 1
	var hedgeSlots chan<- struct{} // It is nil until the newest attempt has exceeded uploadHedgeDelay.
	var lastErr error
	delays := retry.NewBackoff(minUploadRetryDelay, maxUploadRetryDelay)
	for ctx.Err() == nil {
		stores := u.router.Stores()
		if store := u.selectStore(stores, openStores); store != nil && len(reachableStores) < maxReachableCount {
			storeNames := wire.ListMemberKeys(stores)
			if !slices.Equal(storeNames, u.storeNames) {
				u.hasUsedOtherList.Store(true)
			}
			openStores[store.Name], reachableStores[store.Name], hedgeSlots = true, true, nil
			go func() {
				probeCtx, cancelProbes := context.WithCancel(ctx)
				go u.reportSilentStore(probeCtx, store, silentStores)
				reply, err := call(ctx, store, storeNames)
				cancelProbes()
				select {
				case outcomes <- outcome{store.Name, reply, err}:
				case <-ctx.Done():
				}
			}()
		}
		select {
		case ended := <-outcomes:
			if ended.err == nil || status.Code(ended.err) == codes.InvalidArgument {
				u.slowStores.Delete(ended.store)
				return ended.reply, ended.err
			}
			if code := status.Code(ended.err); code == codes.PermissionDenied || code == codes.FailedPrecondition {
				if deniedStores[ended.store] = true; 2*len(deniedStores) > len(u.router.Stores()) {
					return nil, fmt.Errorf("%s: %s", ended.store, status.Convert(ended.err).Message())
				}
			}
			delete(openStores, ended.store)
			delete(reachableStores, ended.store)
			u.slowStores.Store(ended.store, struct{}{})
			if delays.Sleep(ctx) {
				lastErr = fmt.Errorf("%s: %w", ended.store, ended.err)
			}
		case storeName := <-silentStores:
			delete(reachableStores, storeName)
		case <-time.After(uploadHedgeDelay):
			for storeName := range openStores {
				u.slowStores.Store(storeName, struct{}{})
			}
			if maxReachableCount == 1 {
				hedgeSlots = u.hedgeSlots
			}
		case hedgeSlots <- struct{}{}:
			defer func() { <-u.hedgeSlots }()
			maxReachableCount, hedgeSlots = 2, nil
		case <-ctx.Done():
		}
	}
	return nil, cmp.Or(lastErr, fmt.Errorf("no store answered: %w", ctx.Err()))
}

// reportSilentStore probes store until ctx ends, and sends its name to silentStores at the first failure.
func (u *Uploader) reportSilentStore(ctx context.Context, store *wire.Store, silentStores chan<- string) {
	for membership.SleepWithJitter(ctx, reachabilityInterval) {
		if u.probeStore(ctx, store) != nil && ctx.Err() == nil {
			select {
			case silentStores <- store.Name:
			case <-ctx.Done():
			}
			return
		}
	}
}

// selectStore returns a random store that is not in openStores, or nil. It prefers those not known to be slow.
func (u *Uploader) selectStore(stores []*wire.Store, openStores map[string]bool) (selected *wire.Store) {
	for _, index := range rand.Perm(len(stores)) {
		if openStores[stores[index].Name] {
			continue
		}
		selected = stores[index]
		if _, isSlow := u.slowStores.Load(selected.Name); !isSlow {
			break
		}
	}
	return selected
}

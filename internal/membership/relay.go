package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

// batchWindow limits a relay to ten catalog calls a second, however many hosts it serves.
const batchWindow = 100 * time.Millisecond

// relay merges the renewals that arrive within batchWindow into one call to the catalog. It keeps no
// lease state and answers only with the catalog's own answer, so its loss affects no lease.
type relay struct {
	wire.UnimplementedLeaseRelayServer
	router GroupCaller

	mu   sync.Mutex
	open *renewalBatch // the batch that still takes epochs, or nil
}

type renewalBatch struct {
	epochs []uint64
	// done is closed once response and err are set.
	done     chan struct{}
	response *wire.RenewResponse
	err      error
}

// RegisterRelay makes the endpoint relay hosts' renewals. Every scheduler calls it.
func RegisterRelay(config Config) {
	wire.RegisterLeaseRelayServer(config.Endpoint, &relay{router: config.Router})
}

// Renew implements wire.LeaseRelayServer.
func (r *relay) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.RenewResponse, error) {
	batch := r.addToBatch(request.Epochs)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if batch.err != nil {
		return nil, batch.err
	}
	response := &wire.RenewResponse{LeaseMs: batch.response.LeaseMs}
	for _, epoch := range request.Epochs {
		if slices.Contains(batch.response.EndedEpochs, epoch) {
			response.EndedEpochs = append(response.EndedEpochs, epoch)
		}
	}
	return response, nil
}

func (r *relay) addToBatch(epochs []uint64) *renewalBatch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		r.open = &renewalBatch{done: make(chan struct{})}
		time.AfterFunc(batchWindow, r.sendBatch)
	}
	r.open.epochs = append(r.open.epochs, epochs...)
	return r.open
}

func (r *relay) sendBatch() {
	r.mu.Lock()
	batch := r.open
	r.open = nil
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), relayTimeout)
	defer cancel()
	batch.response, batch.err = renewAtCatalog(ctx, r.router, &wire.RenewRequest{Epochs: batch.epochs})
	close(batch.done)
}

package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// batchWindow limits a relay to ten catalog calls a second, however many hosts it serves.
const batchWindow = 100 * time.Millisecond

// relay merges the renewals that arrive within batchWindow into one call to the catalog. It keeps no
// lease state and answers only with the catalog's own answer, so its loss affects no lease.
type relay struct {
	wire.UnimplementedLeaseRelayServer
	router router.GroupCaller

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
func (r *relay) Renew(stream wire.LeaseRelay_RenewServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response, err := r.renewInBatch(request)
		if err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (r *relay) renewInBatch(request *wire.RenewRequest) (*wire.RenewResponse, error) {
	batch := r.addToBatch(request.Epochs)
	<-batch.done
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

// relayClient keeps a stream to one relay at a time. It is not safe for concurrent use.
type relayClient struct {
	endpoint *transport.Endpoint
	// The remaining fields are zero while there is no stream.
	address string
	stream  wire.LeaseRelay_RenewClient
	cancel  context.CancelFunc
}

// renew closes the stream after any failure, so a late answer is never taken for a later request's.
func (c *relayClient) renew(streamCtx, callCtx context.Context, address string, request *wire.RenewRequest) (response *wire.RenewResponse, err error) {
	if c.address != address {
		c.close()
		streamCtx, c.cancel = context.WithCancel(streamCtx)
		c.address = address
	}
	defer context.AfterFunc(callCtx, c.cancel)()
	if c.stream == nil {
		c.stream, err = wire.NewLeaseRelayClient(c.endpoint.Conn(address, transport.ClassControl)).Renew(streamCtx)
	}
	if err == nil {
		err = c.stream.Send(request)
	}
	if err == nil {
		response, err = c.stream.Recv()
	}
	if err != nil {
		c.close()
	}
	return response, err
}

func (c *relayClient) close() {
	if c.cancel != nil {
		c.cancel()
	}
	*c = relayClient{endpoint: c.endpoint}
}

package membership

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// batchWindow limits a relay to ten catalog calls a second, however many hosts it serves.
const batchWindow = 100 * time.Millisecond

// batcher merges the epochs that arrive within batchWindow into one call of send, which begins after each of them has arrived.
type batcher[Response any] struct {
	send    func(context.Context, []uint64) (Response, error)
	timeout time.Duration

	mu   sync.Mutex
	open *batch[Response] // the batch that still takes epochs, or nil
}

type batch[Response any] struct {
	epochs []uint64
	// done is closed once response and err are set.
	done     chan struct{}
	response Response
	err      error
}

// callInBatch returns the response to the whole batch.
func (b *batcher[Response]) callInBatch(epochs []uint64) (Response, error) {
	b.mu.Lock()
	if b.open == nil {
		b.open = &batch[Response]{done: make(chan struct{})}
		time.AfterFunc(batchWindow, b.sendBatch)
	}
	joined := b.open
	joined.epochs = append(joined.epochs, epochs...)
	b.mu.Unlock()
	<-joined.done
	return joined.response, joined.err
}

func (b *batcher[Response]) sendBatch() {
	b.mu.Lock()
	closed := b.open
	b.open = nil
	b.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), b.timeout)
	defer cancel()
	closed.response, closed.err = b.send(ctx, closed.epochs)
	close(closed.done)
}

// relay keeps no lease state and answers only with the catalog's own answer, so its loss affects no lease.
type relay struct {
	wire.UnimplementedLeaseRelayServer
	batcher batcher[*wire.RenewResponse]
}

// RegisterRelay makes the endpoint relay hosts' renewals. Every scheduler calls it.
func RegisterRelay(config Config) {
	wire.RegisterLeaseRelayServer(config.Endpoint, newRelay(config.Router))
}

func newRelay(groups router.GroupCaller) *relay {
	send := func(ctx context.Context, epochs []uint64) (*wire.RenewResponse, error) {
		return renewAtCatalog(ctx, groups, &wire.RenewRequest{Epochs: epochs})
	}
	return &relay{batcher: batcher[*wire.RenewResponse]{timeout: relayTimeout, send: send}}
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
	response, err := r.batcher.callInBatch(request.Epochs)
	if err != nil {
		return nil, err
	}
	return &wire.RenewResponse{LeaseMs: response.LeaseMs, EndedEpochs: intersect(request.Epochs, response.EndedEpochs)}, nil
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

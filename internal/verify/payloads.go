package verify

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// payloadRandomBytes makes an event and its result just large enough to be stored outside the Raft log.
	payloadRandomBytes = 200 << 10
	payloadInterval    = time.Second
	// maxPayloadDelay lets a queued event outlast most faults.
	maxPayloadDelay = 8 * time.Second
)

func hashBytes(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// sendPayloads submits large events until loadCtx ends. In turn, one is returned by its handler, one is queued first, and one
// makes the handler fail, so that it is kept.
func (s *runState) sendPayloads(ctx, loadCtx context.Context) (payloads []*history.PayloadInvocation) {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, s.options.Seed)))
	random, content := rand.New(source), make([]byte, payloadRandomBytes)
	for index := 0; index == 0 || probe.Sleep(loadCtx, payloadInterval); index++ {
		_, _ = source.Read(content) // never fails
		body := fmt.Appendf(nil, `"%s"`, base64.StdEncoding.EncodeToString(content))
		payload := &history.PayloadInvocation{ID: fmt.Sprintf("%s-payload-%d", s.runName, index), IsFailing: index%3 == 2, ExpectedHash: hashBytes(body)}
		request := client.Request{Function: s.getShopFunction(), ID: payload.ID, Event: fmt.Appendf(nil, `{"payload": %s, "fails": %t}`, body, payload.IsFailing)}
		if payload.IsFailing {
			payload.ExpectedHash = hashBytes(request.Event)
		} else if index%3 == 1 {
			request.IsQueued, request.Delay = true, time.Duration(random.Int64N(int64(maxPayloadDelay)))
		}
		payloads = append(payloads, payload)
		if err := repeatUntilAcknowledged(ctx, "submit", func(ctx context.Context) error {
			_, err := s.cluster.Submit(ctx, request, 0)
			return err
		}); err != nil {
			payload.Error = err.Error()
		} else if !request.IsQueued {
			s.readPayload(ctx, payload)
		}
		if payload.Error != "" {
			break
		}
	}
	return payloads
}

// readPayload adds one read of the result, or of a failure's event, to payload.
func (s *runState) readPayload(ctx context.Context, payload *history.PayloadInvocation) {
	if err := repeatUntilAcknowledged(ctx, "read", func(ctx context.Context) error {
		invocation, err := s.cluster.Get(ctx, s.getShopFunction(), payload.ID, requestWait)
		if err != nil {
			return err
		} else if !invocation.Completed {
			return fmt.Errorf("invocation %s is unfinished", payload.ID)
		}
		if payload.FunctionError = invocation.FunctionError; payload.IsFailing && invocation.FunctionError != "" {
			if invocation.Body, err = s.cluster.GetEvent(ctx, s.getShopFunction(), payload.ID); err != nil {
				return err
			}
		}
		payload.ReadHashes = append(payload.ReadHashes, hashBytes(invocation.Body))
		return nil
	}); err != nil {
		payload.Error = err.Error()
	}
}

// readPayloads reads each once more. After one that is lost the run has failed, so it starts no further read.
func (s *runState) readPayloads(ctx context.Context, payloads []*history.PayloadInvocation) {
	reads, failed := errgroup.WithContext(ctx)
	reads.SetLimit(batchConcurrency)
	for _, payload := range payloads {
		reads.Go(func() error {
			if payload.Error == "" && failed.Err() == nil {
				s.readPayload(ctx, payload)
			}
			if payload.Error != "" {
				return fmt.Errorf("%s: %s", payload.ID, payload.Error)
			}
			return nil
		})
	}
	_ = reads.Wait() // The history has each outcome.
}

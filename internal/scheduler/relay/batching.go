package relay

import (
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// registerBatching forwards one store's batches to the hosts, and gathers their reports. It is a prototype for
// measurement, and does not recover from a failed connection.
func registerBatching(endpoint *transport.Endpoint) {
	options := transport.RunStreamOptions
	endpoint.RegisterStream("batching", options, func(store *transport.Stream) {
		hosts := map[string]*transport.Stream{}
		_ = transport.ReceiveBatches(store, func(batch *wire.RelayBatch) {
			for _, item := range batch.Items {
				if hosts[item.HostAddress] == nil {
					hosts[item.HostAddress] = openHost(endpoint, store, item.HostAddress)
				}
				payload := &emptypb.Empty{}
				payload.ProtoReflect().SetUnknown(item.Payload)
				hosts[item.HostAddress].SendDeferred(payload)
			}
			for _, item := range batch.Items {
				if !item.IsDeferred {
					hosts[item.HostAddress].Flush()
				}
			}
		})
	})
}

func openHost(endpoint *transport.Endpoint, store *transport.Stream, address string) *transport.Stream {
	conn, err := endpoint.DialFrames(store.Context(), address, wire.RunsService)
	if err != nil {
		return nil
	}
	opened := make(chan *transport.Stream)
	go endpoint.RunStream(store.Context(), conn, transport.RunStreamOptions, func(host *transport.Stream) {
		opened <- host
		_ = transport.ReceiveBatches(host, func(reports *emptypb.Empty) {
			store.Send(&wire.RelayBatch{Items: []*wire.RelayItem{{HostAddress: address, Payload: reports.ProtoReflect().GetUnknown()}}})
		})
	})
	return <-opened
}

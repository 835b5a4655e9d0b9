package dispatch

import (
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// This prototype sends releases and results through the cell's scheduler. It does not recover from failures.
var usesScheduler = os.Getenv("BURST_RUNS_THROUGH_SCHEDULER") != ""

type schedulerStream struct {
	once   sync.Once
	stream *transport.Stream
	links  sync.Map
}

func (s *Service) connectThroughScheduler(link *hostLink) {
	time.Sleep(2 * time.Second) // Every scheduler has joined.
	view := s.config.Members.View()
	address := view.SchedulersFor(view.MemberByEpoch(link.epoch).GetCell())[0].Address
	value, _ := s.schedulers.LoadOrStore(address, &schedulerStream{})
	scheduler := value.(*schedulerStream)
	scheduler.once.Do(func() {
		opened := make(chan *transport.Stream, 100)
		go s.config.Endpoint.KeepStream(s.ctx, address, "batching", transport.RunStreamOptions, func(stream *transport.Stream) {
			opened <- stream
			_ = transport.ReceiveBatches(stream, func(batch *wire.RelayBatch) { s.postRelayedReports(scheduler, batch) })
		})
		scheduler.stream = <-opened
	})
	scheduler.links.Store(link.address, link)
	s.loop.post(func() {
		link.stream = scheduler.stream.OpenChannel(func(message proto.Message) proto.Message {
			payload, _ := proto.Marshal(message)
			isDeferred := len(message.(*wire.RunCommands).AcknowledgedIds) > 0
			return &wire.RelayBatch{Items: []*wire.RelayItem{{HostAddress: link.address, Payload: payload, IsDeferred: isDeferred}}}
		})
		link.streamCount++
		s.sendProbe(link)
	})
}

func (s *Service) postRelayedReports(scheduler *schedulerStream, batch *wire.RelayBatch) {
	reports := make([]wire.RunReports, len(batch.Items))
	for index, item := range batch.Items {
		_ = proto.Unmarshal(item.Payload, &reports[index])
	}
	s.loop.post(func() {
		for index, item := range batch.Items {
			link, _ := scheduler.links.Load(item.HostAddress)
			s.handleReports(link.(*hostLink), &reports[index])
		}
	})
}

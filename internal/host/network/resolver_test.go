package network

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// mockName ends in a dot, so that the machine's search list does not apply.
const mockName = "api.example.test."

// mockNameServer listens on loopback, and gets every query of its resolver.
type mockNameServer struct {
	resolver     *resolver
	clockSeconds atomic.Int64
	droppedQuery chan struct{}

	mu          sync.Mutex
	addresses   []netip.Addr
	ttlSeconds  uint32
	queryCounts map[dnsmessage.Type]int
	// isDropped, if set, decides about each A query.
	isDropped func(id uint16) bool
}

func startNameServer(t *testing.T, addresses ...string) *mockNameServer {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: localhost.AsSlice()})
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	s := &mockNameServer{resolver: newResolver(), ttlSeconds: 60, queryCounts: map[dnsmessage.Type]int{}, droppedQuery: make(chan struct{}, 1024)}
	for _, address := range addresses {
		s.addresses = append(s.addresses, netip.MustParseAddr(address))
	}
	s.resolver.dialServer = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp4", conn.LocalAddr().String())
	}
	s.resolver.getTime = func() time.Time { return time.Unix(s.clockSeconds.Load(), 0) }
	go func() {
		buffer := make([]byte, maxQueryBytes)
		for byteCount, client, err := conn.ReadFrom(buffer); err == nil; byteCount, client, err = conn.ReadFrom(buffer) {
			if reply := s.answerQuery(buffer[:byteCount]); reply != nil {
				_, _ = conn.WriteTo(reply, client)
			}
		}
	}()
	return s
}

func (s *mockNameServer) answerQuery(packet []byte) []byte {
	var query dnsmessage.Message
	if query.Unpack(packet) != nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	question := query.Questions[0]
	s.queryCounts[question.Type]++
	reply := dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, RecursionAvailable: true}, Questions: query.Questions}
	header := dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: s.ttlSeconds}
	if question.Type == dnsmessage.TypeA {
		if s.isDropped != nil && s.isDropped(query.ID) {
			s.droppedQuery <- struct{}{}
			return nil
		}
		for _, address := range s.addresses {
			reply.Answers = append(reply.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address.As4()}})
		}
	}
	if len(reply.Answers) == 0 {
		header.TTL = 1 << 20
		reply.Authorities = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.SOAResource{NS: question.Name, MBox: question.Name, MinTTL: s.ttlSeconds}}}
	}
	encoded, _ := reply.Pack()
	return encoded
}

func (s *mockNameServer) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func TestAnswerIsCachedExactlyForItsTTL(t *testing.T) {
	t.Parallel()
	server := startNameServer(t)
	rapid.Check(t, func(t *rapid.T) {
		server.resolver.answers.Purge()
		var expected []netip.Addr
		var expiresAt int64
		for range 8 {
			now := server.clockSeconds.Add(rapid.Int64Range(0, 3).Draw(t, "elapsedSeconds"))
			ttlSeconds := rapid.Uint32Range(0, 5).Draw(t, "ttlSeconds")
			var addresses []netip.Addr
			for _, octet := range rapid.SliceOfNDistinct(rapid.ByteRange(1, 9), 0, 3, rapid.ID).Draw(t, "octets") {
				addresses = append(addresses, netip.AddrFrom4([4]byte{127, 0, 0, octet}))
			}
			server.update(func() { server.addresses, server.ttlSeconds = addresses, ttlSeconds })
			if now >= expiresAt {
				expected, expiresAt = addresses, now+int64(ttlSeconds)
			}
			actual, err := server.resolver.lookUp(t.Context(), mockName)
			require.ElementsMatch(t, expected, actual)
			require.Equal(t, len(expected) == 0, err != nil, err)
		}
	})
}

func TestLookupDoesNotWaitForTheLostQueryOfAnother(t *testing.T) {
	t.Parallel()
	server := startNameServer(t, "127.0.0.1")
	var lostID *uint16
	server.update(func() {
		server.isDropped = func(id uint16) bool {
			if lostID == nil {
				lostID = &id
			}
			return id == *lostID
		}
	})
	firstErr := make(chan error, 1)
	go func() {
		_, err := server.resolver.lookUp(t.Context(), mockName)
		firstErr <- err
	}()
	<-server.droppedQuery
	_, err := server.resolver.lookUp(t.Context(), mockName)
	require.NoError(t, err)

	<-server.droppedQuery // Only a retransmission has the ID of the lost query.
	require.Empty(t, firstErr)
	server.update(func() { server.isDropped = nil })
	require.NoError(t, <-firstErr)
}

func TestDialTriesEveryAddressAndDemotesASilentOne(t *testing.T) {
	t.Parallel()
	server, listening := startNameServer(t, "127.0.0.2", "127.0.0.3", "127.0.0.4"), startServer(t, echoAfterEOF)
	d, attempts := newDialer(), make(chan string, 64)
	d.resolver = server.resolver
	d.dialAddress = func(ctx context.Context, network, target string) (net.Conn, error) {
		attempts <- target
		switch target {
		case "127.0.0.2:443":
			<-ctx.Done()
			return nil, ctx.Err()
		case "127.0.0.3:443":
			return nil, unix.ECONNREFUSED
		}
		return net.Dial(network, listening.String())
	}
	conn, err := d.dial(t.Context(), "tcp", mockName+":443")
	require.NoError(t, err)
	conn.Close()
	assert.ElementsMatch(t, []string{"127.0.0.2:443", "127.0.0.3:443", "127.0.0.4:443"}, []string{<-attempts, <-attempts, <-attempts})

	silent := netip.MustParseAddrPort("127.0.0.2:443")
	assert.True(t, d.isDemoted("tcp", silent.Addr(), silent.String()))
	server.clockSeconds.Add(int64(demotionTime.Seconds()))
	assert.False(t, d.isDemoted("tcp", silent.Addr(), silent.String()))
}

func TestLookupReportsTheHostsLackOfDescriptors(t *testing.T) {
	t.Parallel()
	r := newResolver()
	r.dialServer = func(context.Context, string, string) (net.Conn, error) { return nil, unix.EMFILE }
	_, err := r.lookUp(t.Context(), mockName)
	assert.True(t, isExhaustion(err), err)
}

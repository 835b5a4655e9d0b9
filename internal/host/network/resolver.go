package network

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/dns/dnsmessage"
)

const (
	maxCachedAnswers = 4096
	maxAnswerTTL     = time.Hour
	// firstRetransmitDelay doubles with each further copy of a query, until the timeout of resolv.conf.
	firstRetransmitDelay = 200 * time.Millisecond
)

// resolver looks up names for all sandboxes of a host. Go's resolver applies /etc/hosts and /etc/resolv.conf. Its UDP
// queries pass through a cache of DNS messages, because it does not reveal TTLs. See journal/egress-name-resolution.md.
type resolver struct {
	answers    *lru.Cache[dnsmessage.Question, cachedAnswer]
	dialServer dialFunc
	getTime    func() time.Time
}

type cachedAnswer struct {
	packet    []byte
	expiresAt time.Time
}

func newResolver() *resolver {
	answers, _ := lru.New[dnsmessage.Question, cachedAnswer](maxCachedAnswers) // the size is valid
	return &resolver{answers: answers, dialServer: dialNameServer, getTime: time.Now}
}

// dialNameServer connects as the process's other lookups do.
func dialNameServer(ctx context.Context, network, server string) (net.Conn, error) {
	if dial := net.DefaultResolver.Dial; dial != nil {
		return dial(ctx, network, server)
	}
	return new(net.Dialer).DialContext(ctx, network, server)
}

// lookUp returns every address of host, which may be an IP address, in the order of RFC 6724.
func (r *resolver) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	var exhaustion atomic.Pointer[error] // a net.DNSError keeps no errno
	// A net.Resolver merges concurrent lookups of a name, so a shared one would make all of them wait for one lost packet.
	private := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		conn, err := r.dialServer(ctx, network, server)
		if datagrams, isUDP := conn.(*net.UDPConn); isUDP {
			return &queryConn{UDPConn: datagrams, resolver: r}, nil
		} else if isExhaustion(err) {
			exhaustion.Store(&err)
		}
		return conn, err
	}}
	addresses, err := private.LookupNetIP(ctx, "ip", host)
	if cause := exhaustion.Load(); cause != nil {
		return nil, *cause
	}
	for index, address := range addresses {
		addresses[index] = address.Unmap()
	}
	return addresses, err
}

// queryConn carries one query. It answers from the cache, or else retransmits the query until a reply arrives, and caches that.
type queryConn struct {
	*net.UDPConn
	resolver *resolver
	deadline time.Time

	query       dnsmessage.Message
	queryPacket []byte
	queriedAt   time.Time
	cachedReply []byte
}

func (c *queryConn) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *queryConn) Write(packet []byte) (int, error) {
	if err := c.query.Unpack(packet); err != nil {
		return 0, err
	}
	c.queryPacket, c.queriedAt = slices.Clone(packet), c.resolver.getTime()
	if cached, _ := c.resolver.answers.Get(c.query.Questions[0]); c.queriedAt.Before(cached.expiresAt) {
		const idBytes = 2
		c.cachedReply = slices.Concat(packet[:idBytes], cached.packet[idBytes:])
		return len(packet), nil
	}
	return c.UDPConn.Write(packet)
}

func (c *queryConn) Read(buffer []byte) (int, error) {
	if reply := c.cachedReply; reply != nil {
		c.cachedReply = nil
		return copy(buffer, reply), nil
	}
	for delay := firstRetransmitDelay; ; delay *= 2 {
		remainingTime := time.Until(c.deadline)
		_ = c.SetReadDeadline(time.Now().Add(min(delay, remainingTime))) // fails only once it is closed
		byteCount, err := c.UDPConn.Read(buffer)
		if err == nil {
			c.storeReply(buffer[:byteCount])
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || remainingTime <= delay {
			return byteCount, err
		}
		if _, err := c.UDPConn.Write(c.queryPacket); err != nil {
			return 0, err
		}
	}
}

func (c *queryConn) storeReply(packet []byte) {
	var reply dnsmessage.Message
	if reply.Unpack(packet) != nil || !reply.Response || reply.ID != c.query.ID || !slices.Equal(reply.Questions, c.query.Questions) {
		return
	}
	if ttl := computeTTL(&reply); ttl > 0 {
		c.resolver.answers.Add(c.query.Questions[0], cachedAnswer{slices.Clone(packet), c.queriedAt.Add(ttl)})
	}
}

// computeTTL returns zero for a reply that must not be cached. A negative reply needs an SOA record, as RFC 2308 requires.
func computeTTL(reply *dnsmessage.Message) time.Duration {
	if reply.Truncated || reply.RCode != dnsmessage.RCodeSuccess && reply.RCode != dnsmessage.RCodeNameError {
		return 0
	}
	seconds, isConclusive := uint32(math.MaxUint32), false
	for _, record := range reply.Answers {
		seconds, isConclusive = min(seconds, record.Header.TTL), isConclusive || record.Header.Type == reply.Questions[0].Type
	}
	for _, record := range reply.Authorities {
		if zone, isSOA := record.Body.(*dnsmessage.SOAResource); isSOA {
			seconds, isConclusive = min(seconds, record.Header.TTL, zone.MinTTL), true
		}
	}
	if !isConclusive {
		return 0
	}
	return min(time.Duration(seconds)*time.Second, maxAnswerTTL)
}

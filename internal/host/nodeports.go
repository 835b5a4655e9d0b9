package host

import (
	"context"
	"net"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// nodePortsLifetime bounds the time for which a new store, or the HTTP port of one that did not answer, is missing.
	nodePortsLifetime = 5 * time.Second
	nodeInfoTimeout   = 500 * time.Millisecond
)

// nodePorts indexes the addresses on which the cluster's nodes listen. It is built only for egress through a pattern.
type nodePorts struct {
	config *Config

	mutex       sync.Mutex
	view        *membership.View
	builtAt     time.Time
	hostsByPort map[string][]string
	// storeURLs maps a store's address to its HTTP URL, which is in no view.
	storeURLs sync.Map
}

// listHosts is a network.ListNodeHostsFunc.
func (p *nodePorts) listHosts(ctx context.Context, port uint16) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if view := p.config.Members.View(); view != p.view || time.Since(p.builtAt) > nodePortsLifetime {
		p.view, p.hostsByPort = view, map[string][]string{}
		own := &wire.Member{Address: p.config.Endpoint.Address(), HttpUrl: p.config.HTTPURL}
		for _, member := range slices.Concat([]*wire.Member{own}, view.Hosts(), view.Schedulers(), view.Gateways(), p.listStores(ctx)) {
			p.addAddressLocked(member.Address)
			if parsed, err := url.Parse(member.HttpUrl); err == nil {
				p.addAddressLocked(parsed.Host)
			}
		}
		p.builtAt = time.Now()
	}
	return p.hostsByPort[strconv.Itoa(int(port))]
}

func (p *nodePorts) addAddressLocked(address string) {
	if host, port, err := net.SplitHostPort(address); err == nil {
		p.hostsByPort[port] = append(p.hostsByPort[port], host)
	}
}

func (p *nodePorts) listStores(ctx context.Context) (members []*wire.Member) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), nodeInfoTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, store := range p.config.Router.Stores() {
		member := &wire.Member{Address: store.Address}
		members = append(members, member)
		if known, isKnown := p.storeURLs.Load(store.Address); isKnown {
			member.HttpUrl = known.(string)
			continue
		}
		queries.Go(func() {
			if info, err := wire.NewNodeClient(p.config.Endpoint.Conn(store.Address, transport.ClassControl)).GetNodeInfo(ctx, &wire.Empty{}); err == nil {
				member.HttpUrl = info.HttpUrl
				p.storeURLs.Store(store.Address, info.HttpUrl)
			}
		})
	}
	queries.Wait()
	return members
}

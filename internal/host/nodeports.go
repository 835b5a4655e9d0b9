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
	// nodePortsLifetime bounds the time for which a new store, or a store's new HTTP port, is missing once that store answers.
	nodePortsLifetime = 5 * time.Second
	nodeInfoTimeout   = 500 * time.Millisecond
)

// nodePorts indexes the addresses on which the cluster's nodes listen. It is built only for egress through a pattern.
type nodePorts struct {
	config *Config

	mutex sync.Mutex
	// view is nil while hostsByPort is out of date.
	view        *membership.View
	hostsByPort map[string][]string
	// queriedAt is when the last finished query of the stores began. isQuerying is set while one runs in the background.
	queriedAt  time.Time
	isQuerying bool
	// storeURLs maps a store's address to the last HTTP URL that it has named, which is in no view.
	storeURLs sync.Map
}

// listHosts is a network.ListNodeHostsFunc. Under steady use it does not wait for a silent store.
func (p *nodePorts) listHosts(ctx context.Context, port uint16) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if age := now.Sub(p.queriedAt); age > nodePortsLifetime {
		p.queryStores(ctx)
		p.view, p.queriedAt = nil, now
	} else if age > nodePortsLifetime/2 && !p.isQuerying {
		p.isQuerying = true
		go func() {
			p.queryStores(ctx)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.view, p.queriedAt, p.isQuerying = nil, now, false
		}()
	}
	if view := p.config.Members.View(); view != p.view {
		p.view, p.hostsByPort = view, map[string][]string{}
		own := &wire.Member{Address: p.config.Endpoint.Address(), HttpUrl: p.config.HTTPURL}
		for _, member := range slices.Concat([]*wire.Member{own}, view.Hosts(), view.Schedulers(), view.Gateways(), p.listStores()) {
			p.addAddressLocked(member.Address)
			if parsed, err := url.Parse(member.HttpUrl); err == nil {
				p.addAddressLocked(parsed.Host)
			}
		}
	}
	return p.hostsByPort[strconv.Itoa(int(port))]
}

func (p *nodePorts) addAddressLocked(address string) {
	if host, port, err := net.SplitHostPort(address); err == nil {
		p.hostsByPort[port] = append(p.hostsByPort[port], host)
	}
}

func (p *nodePorts) listStores() (members []*wire.Member) {
	for _, store := range p.config.Router.Stores() {
		known, _ := p.storeURLs.Load(store.Address)
		httpURL, _ := known.(string)
		members = append(members, &wire.Member{Address: store.Address, HttpUrl: httpURL})
	}
	return members
}

func (p *nodePorts) queryStores(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), nodeInfoTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, store := range p.config.Router.Stores() {
		queries.Go(func() {
			if info, err := wire.NewNodeClient(p.config.Endpoint.Conn(store.Address, transport.ClassControl)).GetNodeInfo(ctx, &wire.Empty{}); err == nil {
				p.storeURLs.Store(store.Address, info.HttpUrl)
			}
		})
	}
	queries.Wait()
}

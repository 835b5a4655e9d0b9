package checkout

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
)

// charge is what the provider keeps for one idempotency key. A declined one has no ID.
type charge struct {
	id     string
	cents  int
	doneAt time.Time
}

type ticket struct {
	email, text string
	sentAt      time.Time
}

// effects holds what the provider received for one order, by the function's request ID.
type effects struct {
	delay   time.Duration
	charges map[string]charge
	tickets map[string]ticket
}

// provider is the payment provider and the mail service, over HTTPS on loopback.
type provider struct {
	server  *http.Server
	address string

	mu             sync.Mutex
	effectsByOrder map[string]*effects
}

func startProvider(applicationDirectory string, orders []*order) (*provider, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(applicationDirectory, "provider.pem"), filepath.Join(applicationDirectory, "provider-key.pem"))
	if err != nil {
		return nil, err
	}
	listener, err := listenOnLoopback()
	if err != nil {
		return nil, err
	}
	p := &provider{address: listener.Addr().String(), effectsByOrder: map[string]*effects{}}
	for _, o := range orders {
		p.effectsByOrder[o.ID] = &effects{delay: o.providerDelay, charges: map[string]charge{}, tickets: map[string]ticket{}}
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /charges", p.serveCharge)
	routes.HandleFunc("POST /v2/email/outbound-emails", p.serveMail)
	// A killed sandbox may leave a handshake unfinished, which the server would log.
	p.server = &http.Server{Handler: routes, TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}}, ErrorLog: log.New(io.Discard, "", 0)}
	go p.server.ServeTLS(listener, "", "") //nolint:errcheck // it fails only when the server is closed
	return p, nil
}

func listenOnLoopback() (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

// serveCharge answers a repeated key when it answers the first request with that key.
func (p *provider) serveCharge(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Order, Card string
		Cents       int
	}
	err := json.NewDecoder(r.Body).Decode(&request)
	e, key := p.effectsByOrder[request.Order], r.Header.Get(api.HeaderIdempotencyKey)
	if err != nil || e == nil {
		http.Error(w, fmt.Sprintf("order %q is unknown: %v", request.Order, err), http.StatusBadRequest)
		return
	}
	p.mu.Lock()
	c, isRepeat := e.charges[key]
	if !isRepeat {
		if c = (charge{cents: request.Cents, doneAt: time.Now().Add(e.delay)}); request.Card != declinedCard {
			c.id = rand.Text()
		}
		e.charges[key] = c
	}
	p.mu.Unlock()
	probe.Sleep(r.Context(), time.Until(c.doneAt))
	fmt.Fprintf(w, `{"charge":%q}`, c.id)
}

func (p *provider) serveMail(w http.ResponseWriter, r *http.Request) {
	type text struct{ Data string }
	var request struct {
		Destination struct{ ToAddresses [1]string }
		Content     struct {
			Simple struct {
				Subject text
				Body    struct{ Text text }
			}
		}
		EmailTags [1]struct{ Value string }
	}
	err := json.NewDecoder(r.Body).Decode(&request)
	message, requestID := request.Content.Simple, request.EmailTags[0].Value
	e := p.effectsByOrder[message.Subject.Data]
	if err != nil || e == nil {
		http.Error(w, fmt.Sprintf("order %q is unknown: %v", message.Subject.Data, err), http.StatusBadRequest)
		return
	}
	p.mu.Lock()
	if _, isRepeat := e.tickets[requestID]; !isRepeat {
		e.tickets[requestID] = ticket{request.Destination.ToAddresses[0], message.Body.Text.Data, time.Now()}
	}
	p.mu.Unlock()
	fmt.Fprintf(w, `{"MessageId":%q}`, requestID)
}

func (p *provider) hasTicket(o *order) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.effectsByOrder[o.ID].tickets) > 0
}

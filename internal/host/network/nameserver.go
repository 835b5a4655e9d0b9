package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	maxQueryBytes = 1232
	// sandboxTTLSeconds can be long, because a name's address in the sandbox never changes.
	sandboxTTLSeconds = 3600
)

// nameServerAddress is in a sandbox's /etc/resolv.conf.
var nameServerAddress = netip.AddrPortFrom(localhost, 53)

// openNameServerLocked answers the lookups that /etc/hosts has not: those that a wildcard matches, those of other
// names, which it logs, and those of resolvers that ignore the file. It forwards no query. It must run inside the namespace.
func (n *Network) openNameServerLocked() error {
	if n.allowlist.findRule(nameServerAddress) >= 0 {
		return nil
	}
	// A child between fork and exec may still hold the socket of the namespace's previous sandbox.
	conn, err := (&net.ListenConfig{Control: allowPortReuse}).ListenPacket(context.Background(), "udp", nameServerAddress.String())
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, conn)
	go func() {
		buffer := make([]byte, maxQueryBytes)
		for {
			byteCount, client, err := conn.ReadFrom(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if reply, err := n.answerQuery(buffer[:byteCount]); err == nil {
				_, _ = conn.WriteTo(reply, client)
				n.hooks.recordInput()
			}
		}
	}()
	return nil
}

func (n *Network) answerQuery(packet []byte) ([]byte, error) {
	var parser dnsmessage.Parser
	header, err := parser.Start(packet)
	if err != nil {
		return nil, err
	}
	question, err := parser.Question()
	if err != nil {
		return nil, err
	}
	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: header.ID, Response: true, Authoritative: true, RecursionDesired: header.RecursionDesired, RecursionAvailable: true},
		Questions: []dnsmessage.Question{question},
	}
	name := strings.ToLower(strings.TrimSuffix(question.Name.String(), "."))
	address, isAllowed, err := n.resolveName(name)
	if err != nil {
		n.hooks.reportFailure(err)
		return nil, err
	}
	switch {
	case isAllowed && question.Type == dnsmessage.TypeA:
		reply.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: sandboxTTLSeconds},
			Body:   &dnsmessage.AResource{A: address.As4()},
		}}
	case !isAllowed:
		if reply.RCode = dnsmessage.RCodeNameError; question.Type != dnsmessage.TypePTR {
			n.hooks.notices.add(describeDenial(strconv.Quote(name)))
		}
	}
	return reply.Pack()
}

// Package settinglimits shortens the settings that earlier releases stored without a limit, so that their versions
// fit into the messages between nodes again.
//
// The catalog saves the result, so it may change only with the cluster version.
package settinglimits

import (
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// keptHostBytes leaves room for the suffix of a shortened name.
const keptHostBytes = 200

func isAddressOversized(address string) bool { return len(address) > api.MaxEgressAddressBytes }

// IsOversized reports whether config, which may be nil, has a setting above its limit.
func IsOversized(config *wire.FunctionConfig) bool {
	return len(config.GetHandler()) > api.MaxHandlerBytes || slices.ContainsFunc(config.GetAllowEgress(), isAddressOversized)
}

// Shorten brings config within the limits. The handler is already loaded in the snapshot.
func Shorten(config *wire.FunctionConfig) {
	if !IsOversized(config) {
		return
	}
	config.Handler = cutText(config.Handler, api.MaxHandlerBytes)
	for index, address := range config.AllowEgress {
		if isAddressOversized(address) {
			config.AllowEgress[index] = shortenAddress(address)
		}
	}
}

// ShortenVersion returns version if it is within the limits, and otherwise a copy that is.
func ShortenVersion(version *wire.Version) *wire.Version {
	if IsOversized(version.GetConfig()) {
		version = proto.CloneOf(version)
		Shorten(version.Config)
	}
	return version
}

// shortenAddress removes padding, and replaces a name that is too long to resolve by a shorter one that cannot resolve either.
// The entry keeps its position in the sorted list, from which a snapshot has the addresses of all its names.
func shortenAddress(address string) string {
	host, port, _ := net.SplitHostPort(strings.TrimSpace(address)) // It was checked when it was stored.
	port = strings.TrimLeft(port, "0")
	if unpadded := net.JoinHostPort(host, port); !isAddressOversized(unpadded) {
		return unpadded
	}
	hash := sha256.Sum256([]byte(strings.TrimSuffix(strings.ToLower(host), ".")))
	return fmt.Sprintf("%s.%x.invalid:%s", strings.TrimSuffix(cutText(host, keptHostBytes), "."), hash[:8], port)
}

// cutText returns valid UTF-8 that shares no memory with text.
func cutText(text string, maxBytes int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxBytes)], ""))
}

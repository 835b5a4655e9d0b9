package api

import (
	"errors"
	"net"
	"strconv"
	"strings"
)

// SplitEgressAddress splits an entry of FunctionConfig.AllowEgress, which is HOST:PORT or HOST:FIRST-LAST.
func SplitEgressAddress(address string) (host string, firstPort, lastPort uint16, err error) {
	host, ports, splitErr := net.SplitHostPort(address)
	firstText, lastText, isRange := strings.Cut(ports, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if errors.Join(splitErr, firstErr, lastErr) != nil || host == "" || first == 0 || first > last {
		return "", 0, 0, errors.New("must be HOST:PORT or HOST:FIRST-LAST, with ports from 1 to 65535")
	}
	return host, uint16(first), uint16(last), nil
}

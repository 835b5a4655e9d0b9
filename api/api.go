// Package api holds the headers, limits and JSON documents of burst's HTTP API.
package api

import (
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"
)

// Request and response headers.
const (
	HeaderIdempotencyKey    = "Idempotency-Key"
	HeaderInvocationID      = "Burst-Invocation-Id"
	HeaderVersion           = "Burst-Version"
	HeaderAcceptLatencyMs   = "Burst-Accept-Latency-Ms"
	HeaderFunctionError     = "Burst-Function-Error"
	HeaderHost              = "Burst-Host"
	HeaderAttempt           = "Burst-Attempt"
	HeaderStart             = "Burst-Start"
	HeaderStartLatencyMs    = "Burst-Start-Latency-Ms"
	HeaderHostClockOffsetNs = "Burst-Host-Clock-Offset-Ns"
	HeaderRetryAfterMs      = "Retry-After-Ms"
	// HeaderReadTime is CLOCK:NANOSECONDS, the time on a gateway process's monotonic clock at which it read a submit's last byte.
	HeaderReadTime = "Burst-Read-Time"
	// HeaderTimeNs is the cluster time, on /healthz.
	HeaderTimeNs = "Burst-Time-Ns"
)

// Values of HeaderStart.
const (
	StartRestore = "restore"
	StartReuse   = "reuse"
)

// Limits.
const (
	MaxEventBytes        = 6 << 20
	MaxInvocationIDBytes = 255
	MaxNodeNameBytes     = 255
	MaxWait              = 15 * time.Minute
)

// ProblemContentType is the media type of a Problem.
const ProblemContentType = "application/problem+json"

// Problem is an error response (RFC 9457).
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status) }

// Accepted is the body of a 202 response.
type Accepted struct {
	ID string `json:"id"`
	// Version is empty until a queued invocation leaves its queue.
	Version string `json:"version,omitempty"`
}

var functionNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// ValidateFunctionName checks a name against Lambda's rule.
func ValidateFunctionName(name string) error {
	if !functionNamePattern.MatchString(name) {
		return fmt.Errorf("function name %.80q must be 1 to 64 letters, digits, hyphens or underscores", name)
	}
	return nil
}

// ValidateNodeName checks what every message between nodes needs of the name of a node or a cell.
func ValidateNodeName(name string) error {
	if len(name) > MaxNodeNameBytes || !utf8.ValidString(name) {
		return fmt.Errorf("name %.80q must be at most %d bytes of UTF-8", name, MaxNodeNameBytes)
	}
	return nil
}

// ValidateZoneName checks the name of a zone, which is part of the names of its cells. It may be empty.
func ValidateZoneName(name string) error {
	if len(name) > MaxNodeNameBytes || strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' }) {
		return fmt.Errorf("zone %.80q must be at most %d visible ASCII characters without /", name, MaxNodeNameBytes)
	}
	return nil
}

// ValidateInvocationID checks that an ID can be sent in a header and in a URL path. Lambda's runtime
// clients put it into a URL without escaping it.
func ValidateInvocationID(id string) error {
	isForbidden := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune("#%?", r) }
	if strings.Trim(id, "./") == "" || len(id) > MaxInvocationIDBytes || strings.ContainsFunc(id, isForbidden) {
		return fmt.Errorf("invocation ID %.80q must be 1 to %d visible ASCII characters without #, %% or ?, and more than dots and slashes", id, MaxInvocationIDBytes)
	}
	return nil
}

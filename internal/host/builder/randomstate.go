package builder

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

const (
	errorTypeSharedRandomState = "Sandbox.SharedRandomState"
	// maxNamedStateCount keeps the error within the size of a gRPC status.
	maxNamedStateCount = 10
)

// checkRandomState returns the lines of the deploy's report. It fails if copies would draw the same values
// from a generator or pool whose call site is not in acceptedSites.
func checkRandomState(callSites []entropy.CallSite, acceptedSites []string) (report []string, _ error) {
	var refusals []string
	for _, site := range callSites {
		innermostFrame, _, _ := strings.Cut(site.Location, " from ")
		switch {
		case site.State == "":
			report = append(report, site.Location)
		case slices.ContainsFunc(acceptedSites, func(accepted string) bool { return namesFrame(accepted, innermostFrame) }):
			report = append(report, fmt.Sprintf("%s: %s (accepted)", site.Location, site.State))
		case len(refusals) < maxNamedStateCount:
			refusals = append(refusals, fmt.Sprintf("\n  %.400q: %.200q", site.Location, site.State))
		}
	}
	if len(refusals) == 0 {
		return report, nil
	}
	return nil, &sandbox.InitError{Type: errorTypeSharedRandomState, Message: "every copy would draw the same values from state that initialization has left:" +
		strings.Join(refusals, "") + "\nCreate it in the handler or in an after-restore hook. If the values may repeat, name its file, " +
		"FILE:LINE or function with --accept-shared-random."}
}

// namesFrame matches whole words, so that app.py:3 accepts neither app.py:30 nor myapp.py:3.
func namesFrame(accepted, frame string) bool {
	matches, _ := regexp.MatchString(`(^|\W)`+regexp.QuoteMeta(strings.TrimSuffix(accepted, "/"))+`(\W|$)`, frame) // invalid UTF-8 matches nothing
	return matches
}

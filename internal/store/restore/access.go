package restore

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/wire"
)

// KeepAll in Target.KeptAccess keeps every token and function URL.
const KeepAll = "all"

// Access is a scoped token or a function URL in a backup.
type Access struct {
	// Name is token/ID or url/FUNCTION.
	Name        string `json:"name"`
	Description string `json:"description"`
	IsKept      bool   `json:"kept"`
}

// accessFilter implements catalog.AccessFilter, and records its decisions. A backup cannot show what was
// revoked or closed after it, so only what the operator names is kept.
type accessFilter struct {
	keptNames []string
	decisions []Access
}

func formatURLName(function string) string { return "url/" + function }

func (f *accessFilter) isKept(name string) bool {
	return slices.Contains(f.keptNames, KeepAll) || slices.Contains(f.keptNames, name)
}

func (f *accessFilter) decideAccess(name, description string) bool {
	f.decisions = append(f.decisions, Access{Name: name, Description: description, IsKept: f.isKept(name)})
	return f.isKept(name)
}

func (f *accessFilter) KeepsToken(token *wire.Token) bool {
	return f.decideAccess(fmt.Sprintf("token/%d", token.Id), strings.Join(token.Scopes, ",")+" on "+strings.Join(token.Functions, ","))
}

func (f *accessFilter) KeepsURL(version *wire.Version) bool {
	description := "needs a token"
	if version.Config.Url.IsPublic {
		description = "public"
	}
	return f.decideAccess(formatURLName(version.Function), description)
}

// checkNames fails for a kept name that the catalog did not have.
func (f *accessFilter) checkNames() error {
	var names []string
	for _, access := range f.decisions {
		names = append(names, access.Name)
	}
	for _, name := range f.keptNames {
		if name != KeepAll && !slices.Contains(names, name) {
			return fmt.Errorf("cannot keep %q: the backup's tokens and URLs are %q", name, names)
		}
	}
	return nil
}

// computeHash is zero if nothing is kept.
func (f *accessFilter) computeHash() uint64 {
	if len(f.keptNames) == 0 {
		return 0
	}
	hash := fnv.New64a()
	fmt.Fprint(hash, slices.Compact(slices.Sorted(slices.Values(f.keptNames))))
	return hash.Sum64()
}

package api

import (
	"fmt"
	"math"
	"regexp"
	"strings"
)

// See docs/releases.md.
const (
	// LatestQualifier is the same as none.
	LatestQualifier = "$LATEST"
	MaxAliasCount   = 16
	// TotalBasisPoints is all of a function's traffic.
	TotalBasisPoints = 10_000
)

var (
	// aliasPattern matches no version ID, which is longer.
	aliasPattern     = regexp.MustCompile(`^[A-Za-z0-9_-]{1,63}$`)
	versionIDPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// ValidateAlias checks the name of an alias.
func ValidateAlias(alias string) error {
	if !aliasPattern.MatchString(alias) {
		return fmt.Errorf("alias %.80q must be 1 to 63 letters, digits, hyphens or underscores", alias)
	}
	return nil
}

// SplitQualifier parses NAME, NAME:ALIAS or NAME:VERSION.
func SplitQualifier(reference string) (function, qualifier string, err error) {
	function, qualifier, isQualified := strings.Cut(reference, ":")
	if err = ValidateFunctionName(function); err != nil || !isQualified || qualifier == LatestQualifier {
		return function, "", err
	}
	if !aliasPattern.MatchString(qualifier) && !versionIDPattern.MatchString(qualifier) {
		return function, "", fmt.Errorf("qualifier %.80q of function %s must be an alias or a version ID", qualifier, function)
	}
	return function, qualifier, nil
}

// JoinQualifier is the inverse of SplitQualifier.
func JoinQualifier(function, qualifier string) string {
	if qualifier == "" {
		return function
	}
	return function + ":" + qualifier
}

// PromoteRequest gives a retained version a share of the invocations without a qualifier.
type PromoteRequest struct {
	Version string `json:"version"`
	// Percent makes the version current if it is nil or 100, and ends its canary if it is 0.
	Percent *float64 `json:"percent,omitempty"`
}

// GetBasisPoints checks and converts Percent.
func (r PromoteRequest) GetBasisPoints() (uint32, error) {
	if r.Percent == nil {
		return TotalBasisPoints, nil
	}
	basisPoints := math.Round(100 * *r.Percent)
	if basisPoints >= 0 && basisPoints <= TotalBasisPoints && math.Abs(100**r.Percent-basisPoints) < 1e-6 {
		return uint32(basisPoints), nil
	}
	return 0, fmt.Errorf("percent %v must be from 0 to 100, with at most two decimals", *r.Percent)
}

// AliasRequest names the version of an alias.
type AliasRequest struct {
	Version string `json:"version"`
}

// VersionActivity counts a version's results of the last minute.
type VersionActivity struct {
	SuccessCount uint64 `json:"success_count"`
	FailureCount uint64 `json:"failure_count"`
}

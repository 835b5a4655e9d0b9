package auth

import (
	"crypto/subtle"
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
)

const (
	// maxEscapeDepth covers a URL in a query parameter of a Referer.
	maxEscapeDepth = 3
	// A configured token shorter than minUniqueTokenBytes may be part of an unrelated word.
	minUniqueTokenBytes = 16
)

var (
	scopedTokenPattern = regexp.MustCompile(`burst_[0-9a-f]{64}`)
	backslashUnescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\/`, `/`)
	base64Normalizer   = strings.NewReplacer("-", "+", "_", "/")
	// getRollingHashBase is secret, so the duration of a search does not reveal how much of a token matched.
	// A draw during initialization would prevent a full snapshot of this binary, which the verifier deploys.
	getRollingHashBase = sync.OnceValue(func() uint64 { return rand.Uint64() | 1 })
)

// ContainsToken reports whether text contains a configured token or one of the scoped form, valid or not. The
// token may be anywhere in text, and percent-encoded, form-encoded, quoted or in base64.
func (t Tokens) ContainsToken(text string) bool {
	for range maxEscapeDepth {
		if t.containsPlainToken(text) ||
			strings.Contains(text, `\`) && t.containsPlainToken(backslashUnescaper.Replace(text)) ||
			strings.Contains(text, "+") && t.containsPlainToken(decodePercent(strings.ReplaceAll(text, "+", " "))) {
			return true
		}
		decoded := decodePercent(text)
		if decoded == text {
			return t.containsBase64Token(text)
		}
		text = decoded
	}
	return t.containsPlainToken(text)
}

func (t Tokens) containsPlainToken(text string) bool {
	isInText := func(token string) bool { return containsSecret(text, token) }
	return slices.ContainsFunc(t.Admin, isInText) || slices.ContainsFunc(t.Invoke, isInText) || slices.ContainsFunc(t.Metrics, isInText) ||
		strings.Contains(text, "burst_") && scopedTokenPattern.MatchString(text)
}

// containsBase64Token decodes each run of base64 characters, as in Basic credentials or a JWT.
func (t Tokens) containsBase64Token(text string) bool {
	isSeparator := func(character rune) bool {
		return !isAlphanumeric(character) && !strings.ContainsRune("+/-_", character)
	}
	for word := range strings.FieldsFuncSeq(text, isSeparator) {
		decoded, _ := base64.RawStdEncoding.DecodeString(base64Normalizer.Replace(word)) // a partial result is searched too
		if t.containsPlainToken(string(decoded)) {
			return true
		}
	}
	return false
}

// containsSecret is a Rabin-Karp search. strings.Contains would stop at the first byte that differs.
func containsSecret(text, secret string) bool {
	length := len(secret)
	if length == 0 || length > len(text) {
		return false
	}
	secretHash, windowHash, leavingWeight := uint64(0), uint64(0), uint64(1)
	rollingHashBase := getRollingHashBase()
	for index := range length {
		secretHash = secretHash*rollingHashBase + uint64(secret[index])
		leavingWeight *= rollingHashBase
	}
	for end := 1; end <= len(text); end++ {
		start := end - length
		windowHash = windowHash*rollingHashBase + uint64(text[end-1])
		if start > 0 {
			windowHash -= leavingWeight * uint64(text[start-1])
		}
		if start < 0 || windowHash != secretHash || subtle.ConstantTimeCompare([]byte(text[start:end]), []byte(secret)) == 0 {
			continue
		}
		isWholeWord := (start == 0 || !isAlphanumeric(rune(text[start-1]))) && (end == len(text) || !isAlphanumeric(rune(text[end])))
		if length >= minUniqueTokenBytes || isWholeWord {
			return true
		}
	}
	return false
}

func isAlphanumeric(character rune) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9'
}

// decodePercent keeps malformed escapes, for which url.PathUnescape would reject all of text.
func decodePercent(text string) string {
	if !strings.Contains(text, "%") {
		return text
	}
	decoded := []byte(text)[:0]
	for index := 0; index < len(text); index++ {
		character := [1]byte{text[index]}
		if character[0] == '%' && index+2 < len(text) {
			if _, err := hex.Decode(character[:], []byte(text[index+1:index+3])); err == nil {
				index += 2
			}
		}
		decoded = append(decoded, character[0])
	}
	return string(decoded)
}

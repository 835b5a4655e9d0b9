package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// This file parses env files itself, because the Go libraries for them expand $NAME, which corrupts
// passwords, and quote values in their errors. No error here contains any text of the file but a name.

const maxEnvFileBytes = 1 << 20

var (
	// An assignment's value is in double quotes, in single quotes, or the rest of the line.
	assignmentPattern = regexp.MustCompile(`^[ \t]*(?:export[ \t]+)?([A-Za-z_][A-Za-z0-9_.-]*)[ \t]*=` +
		`(?:[ \t]*(?:"((?s:[^"\\]|\\.)*)"|'([^']*)')[ \t]*(?:#.*)?|(.*))(?:\n|$)`)
	ignoredLinePattern   = regexp.MustCompile(`^[ \t]*(?:#.*)?(?:\n|$)`)
	commentPattern       = regexp.MustCompile(`[ \t]#.*`)
	unicodeEscapePattern = regexp.MustCompile(`(?:^|[^\\])(?:\\\\)*\\u[0-9A-Fa-f]{4}`)
	lineEndReplacer      = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	escapeReplacer       = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\$`, `$`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
)

// readEnvFile reads standard input if path is "-".
func readEnvFile(path string) (map[string]string, error) {
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, fmt.Errorf("--env-file: %w", err)
		}
		defer file.Close()
	}
	env, err := parseEnvFile(file)
	if err != nil {
		return nil, fmt.Errorf("--env-file %s: %w", path, err)
	}
	return env, nil
}

func parseEnvFile(file io.Reader) (map[string]string, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxEnvFileBytes+1))
	text := lineEndReplacer.Replace(string(content))
	switch {
	case err != nil:
		return nil, err
	case len(content) > maxEnvFileBytes:
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxEnvFileBytes)
	case !utf8.ValidString(text) || strings.Contains(text, "\x00"):
		return nil, errors.New("the file is neither UTF-8 nor UTF-16 with a byte order mark; save it as UTF-8")
	}
	env := map[string]string{}
	for lineNumber := 1; text != ""; {
		consumed := ignoredLinePattern.FindString(text)
		if consumed == "" {
			match := assignmentPattern.FindStringSubmatch(text)
			if err := addAssignment(env, match); err != nil {
				return nil, fmt.Errorf("line %d: %w", lineNumber, err)
			}
			consumed = match[0]
		}
		text, lineNumber = text[len(consumed):], lineNumber+strings.Count(consumed, "\n")
	}
	if len(env) == 0 { // as a failed export leaves it
		return nil, errors.New("the file sets no variable")
	}
	return env, nil
}

func addAssignment(env map[string]string, match []string) error {
	if match == nil {
		return errors.New("expected NAME=VALUE, a comment or an empty line")
	}
	name, unquoted := match[1], strings.Trim(commentPattern.ReplaceAllString(match[4], ""), " \t")
	if first, _ := utf8.DecodeRuneInString(unquoted); strings.ContainsRune(`"'`, first) {
		return fmt.Errorf("the value of %s has no closing quote, or text after it", name)
	} else if strings.ContainsRune("“”‘’„", first) {
		return fmt.Errorf("the value of %s starts with a typographic quote; use \" or '", name)
	}
	if unquoted != strings.TrimSpace(unquoted) {
		return fmt.Errorf("the value of %s starts or ends with a no-break or other special space; remove it or quote the value", name)
	}
	// Readers of env files disagree about these two forms, so either interpretation could be wrong.
	if len(unquoted) > 1 && strings.HasPrefix(unquoted, "`") && strings.HasSuffix(unquoted, "`") {
		return fmt.Errorf("the value of %s is in backticks; replace them with \" or ', or put ' around them to keep them", name)
	} else if unicodeEscapePattern.MatchString(match[2]) {
		return fmt.Errorf("the value of %s has a \\u escape; write the character itself, or use ' to keep the backslash", name)
	}
	value := escapeReplacer.Replace(match[2]) + match[3] + unquoted // at most one is not empty
	if earlier, found := env[name]; found && earlier != value {
		return fmt.Errorf("%s has a different value on an earlier line; remove one of them", name)
	}
	env[name] = value
	return nil
}

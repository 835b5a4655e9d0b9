package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

func TestEnvFileValues(t *testing.T) {
	for line, expected := range map[string]string{
		`A=`: ``, `A= # note`: ``, `A=#x`: `#x`, `A=a#b # note`: `a#b`, ` export A = a b `: `a b`, `A=$HOME${B}\n`: `$HOME${B}\n`, `A=a=b==`: `a=b==`,
		`A={"k": "it's"}`: `{"k": "it's"}`, `A=" a # b " # note`: ` a # b `, `A='a\n"$B'`: `a\n"$B`, `A="a\n\"\\n\d\$"`: "a\n\"\\n\\d$",
		"A=\"one\r\ntwo\"": "one\ntwo", "A=1\nA='1'": "1",
	} {
		env, err := parseEnvFile(strings.NewReader(line))
		require.NoError(t, err, line)
		require.Equal(t, map[string]string{"A": expected}, env, line)
	}
}

func TestEnvFileErrorsNameTheCauseAndNoValue(t *testing.T) {
	for content, expected := range map[string]string{
		"A='1\n2'\n\nhunter2": "line 4: expected NAME=VALUE", "A=\"hunter2\nB=\"1\"": "line 1: the value of A has no closing quote", `A='hunter2'x`: "text after it",
		"A=1\nA=hunter2": "line 2: A has a different value", "A=“hunter2”": "typographic", "A=hunter2\xe9": "save it as UTF-8", "A\x00=\x00": "save it as UTF-8",
		"# nothing\n": "sets no variable", "A=hunter2\u00a0": "no-break",
		"\ufeffA=hunter2\xe9": "save it as UTF-8", strings.Repeat("#", maxEnvFileBytes+1): "exceeds the limit",
	} {
		_, err := parseEnvFile(strings.NewReader(content))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestEnvFileSurvivesEveryEncodingAndLineEnd(t *testing.T) {
	encodings := []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)}
	quote := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.MapOfN(rapid.StringMatching(`[A-Z_][A-Z0-9]{0,5}`), rapid.StringMatching(`[ -~é日😀\n\t]{0,12}`), 1, -1).Draw(t, "env")
		content := "# comment\n"
		for name, value := range expected {
			content += name + `="` + quote.Replace(value) + "\"\n \n"
		}
		content = strings.ReplaceAll(content, "\n", rapid.SampledFrom([]string{"\n", "\r\n", "\r"}).Draw(t, "line end"))
		content, err := rapid.SampledFrom(encodings).Draw(t, "encoding").NewEncoder().String(content)
		require.NoError(t, err)
		actual, err := parseEnvFile(strings.NewReader(content))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestEnvFileRefusesAmbiguousQuotesAndEscapes(t *testing.T) {
	for text, expected := range map[string]string{"A=`b`": "backticks", `A="caf\u00e9"`: `\u escape`} {
		_, err := parseEnvFile(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
	env, err := parseEnvFile(strings.NewReader("A='`b`'\n" + `B="C:\users\\u00e9"`))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"A": "`b`", "B": `C:\users\u00e9`}, env)
}

package entropy

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestConstantsAreSettingsAndLiteralsAfterASeedWord(t *testing.T) {
	directory, outsideFile := t.TempDir(), filepath.Join(t.TempDir(), "outside")
	require.NoError(t, os.WriteFile(outsideFile, []byte("seed = 9001"), 0o644))
	require.NoError(t, os.Symlink(outsideFile, filepath.Join(directory, "link.txt")))
	for name, content := range map[string]string{
		"settings.json": `{"port": 9002, "Seed": 1001, "name_seed": "some text"}`,
		"main.rb":       "RNG = create(0x3ea, 1_003, -1004, 'name')\r\nport = 9003\n",
		"weights.bin":   "seed = 9004",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	constants := NewConstants(directory, map[string]string{"FIRST": "1005", "SECOND": "a b=1006"})
	const nameChecksum = "1579384326"
	for _, seed := range []string{"255", "1001", "1002", "1003", "-1004", "1005", "1006", "some text", "name", "a b=1006", nameChecksum} {
		assert.True(t, constants.ContainsText(seed), seed)
	}
	for _, seed := range []string{"256", "9001", "9002", "9003", "9004", "port", ""} {
		assert.False(t, constants.ContainsText(seed), seed)
	}
}

func TestSeedMatcherAcceptsOnlyStatesAfterASeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sequence := rapid.SampledFrom([]congruentialSequence{javaRandomSequence, splittableRandomSequence}).Draw(t, "sequence")
		seed := rapid.Uint64().Draw(t, "seed")
		states := []uint64{seed ^ sequence.scrambler}
		for range rapid.IntRange(1, 1000).Draw(t, "stepCount") {
			states = append(states, (states[len(states)-1]*sequence.multiplier+sequence.increment)&(1<<sequence.bitCount-1))
		}
		first, last := states[0], states[len(states)-1]
		require.True(t, sequence.newSeedMatcher(func() []uint64 { return []uint64{^seed, seed, seed + 1} })(last))
		require.False(t, sequence.newSeedMatcher(func() []uint64 { return []uint64{last ^ sequence.scrambler} })(first))
	})
}

func TestClassLiteralsSurviveADamagedFile(t *testing.T) {
	content := []byte("\xca\xfe\xba\xbe\x00\x00\x00\x3d\x00\x06" + "\x05\x00\x00\x01\x00\x00\x00\x00\x00" + "\x03\xff\xff\xff\xfe" + "\x08\x00\x05" + "\x01\x00\x02ab" + "\x11\x30\x39\xb1")
	seeds := map[uint64]bool{}
	addClassLiterals(seeds, content)
	require.Equal(t, map[uint64]bool{1 << 40: true, ^uint64(1): true, 0: true, 31*'a' + 'b': true, 12345: true}, seeds)
	rapid.Check(t, func(t *rapid.T) {
		damaged := slices.Clone(content)
		damaged[rapid.IntRange(0, len(content)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "value")
		require.NotPanics(t, func() { addClassLiterals(seeds, damaged[:rapid.IntRange(0, len(content)).Draw(t, "length")]) })
	})
}

package cpufeature

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDetectFindsWhatTheKernelReports(t *testing.T) {
	proc, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	cpus, err := proc.CPUInfo()
	require.NoError(t, err)
	for _, flag := range cpus[0].Flags {
		if feature, ok := Lookup(flag); ok {
			assert.Zero(t, Detect().Missing(feature), flag)
		}
	}
}

func TestMissingNamesTheFeatures(t *testing.T) {
	avx2, _ := Lookup("avx2")
	avx512, _ := Lookup("avx512f")
	sha, _ := Lookup("sha_ni")
	assert.Equal(t, "avx512f,sha_ni", avx2.Missing(avx2|avx512|sha).String())
	assert.Zero(t, (avx2 | sha).Missing(sha))
}

func TestStoredBitsDoNotMove(t *testing.T) {
	require.LessOrEqual(t, len(features), 64)
	assert.Equal(t, "pni,avx,avx512f,rdtscp", Set(1|1<<12|1<<19|1<<48).String())
}

func TestMaskedProcessDetectsExactlyTheSetWithoutXSAVEC(t *testing.T) {
	xsavec, _ := Lookup("xsavec")
	osxsave, _ := Lookup("osxsave")
	const allBits = ^uint32(0)
	rapid.Check(t, func(t *rapid.T) {
		expected := Set(rapid.Uint64Max(1<<len(features)-1).Draw(t, "set")) | osxsave
		masked := func(leaf, subleaf uint32) [4]uint32 {
			return expected.MaskCPUID(leaf, subleaf, [4]uint32{allBits, allBits, allBits, allBits})
		}
		assert.Equal(t, expected&^xsavec, decode(masked, func() uint32 { return allBits }))
	})
}

func TestFeaturesNeedKernelState(t *testing.T) {
	const allBits = ^uint32(0)
	cpuid := func(uint32, uint32) [4]uint32 { return [4]uint32{allBits, allBits, allBits, allBits} }
	names := decode(cpuid, func() uint32 { return avxState }).Names()
	assert.Contains(t, names, "avx2")
	assert.NotContains(t, names, "avx512f")
}

func TestFeatureLeafIgnoresSubleaf(t *testing.T) {
	assert.Zero(t, Set(0).MaskCPUID(1, 12345, [4]uint32{ecx: 1 << 28})[ecx])
}

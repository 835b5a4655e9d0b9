package checkpoint

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

// The XSAVE area has a fixed legacy region and header. The offsets of the other
// components differ between CPU vendors, so a checkpoint stores each separately.
const (
	maxXSaveBytes       = 16 << 10
	legacyRegionBytes   = 464
	xsaveHeaderOffset   = 512
	minXSaveBytes       = 576
	xsaveAlignment      = 64
	legacyComponentMask = 0b11 // x87 and SSE

	signalFrameMagic1 = 0x46505853
	signalFrameMagic2 = 0x46505845
)

// getVectorComponents locates the AVX, AVX-512 and APX components that this CPU has.
var getVectorComponents = sync.OnceValue(func() map[int]Range {
	const xsaveLeaf = 0xd
	components := map[int]Range{}
	for _, number := range []int{2, 5, 6, 7, 19} {
		if result := cpufeature.CPUID(xsaveLeaf, uint32(number)); result[0] != 0 {
			components[number] = Range{uint64(result[1]), uint64(result[1] + result[0])}
		}
	}
	return components
})

func splitXSave(area []byte) (legacy []byte, components map[int][]byte) {
	components = map[int][]byte{}
	inUse := binary.LittleEndian.Uint64(area[xsaveHeaderOffset:])
	for number, location := range getVectorComponents() {
		if inUse&(1<<number) != 0 && !isZero(area[location.Start:location.End]) {
			components[number] = area[location.Start:location.End]
		}
	}
	return area[:legacyRegionBytes], components
}

// joinXSave returns an XSAVE area in the form that rt_sigreturn expects on this CPU.
func joinXSave(legacy []byte, components map[int][]byte) []byte {
	area := make([]byte, maxXSaveBytes)
	copy(area[:legacyRegionBytes], legacy)
	inUse, size := uint64(legacyComponentMask), uint64(minXSaveBytes)
	for number, state := range components {
		if location, isSupported := getVectorComponents()[number]; isSupported {
			copy(area[location.Start:location.End], state)
			inUse, size = inUse|1<<number, max(size, location.End)
		}
	}
	order := binary.LittleEndian
	software := area[legacyRegionBytes:] // struct _fpx_sw_bytes
	order.PutUint32(software, signalFrameMagic1)
	order.PutUint32(software[4:], uint32(size+4))
	order.PutUint64(software[8:], inUse)
	order.PutUint32(software[16:], uint32(size))
	order.PutUint64(area[xsaveHeaderOffset:], inUse)
	return order.AppendUint32(slices.Clone(area[:size]), signalFrameMagic2)
}

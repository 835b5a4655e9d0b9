package entropy

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"path"
	"slices"

	"github.com/prometheus/procfs"
)

const (
	// Offsets in an entry of gHotSpotVMStructs.
	entryTypeName, entryFieldName, entryIsStatic, entryOffset, entryAddress, entryBytes = 0, 8, 24, 32, 40, 48
	// Offsets in an object with a compressed class pointer.
	classPointerOffset, firstFieldOffset, arrayDataOffset = 8, 12, 16
	// forwardedBits are set in the header at an object's old address.
	forwardedBits = 3
	// These bound the walks through structures that the function controls.
	maxEntryCount, maxClassCount, maxObjectBytes = 1 << 13, 1 << 20, 512
	maxStaticFieldBytes, maxSuperclassCount      = 192, 64
)

// hotSpot reads the classes and the heap of a stopped Java virtual machine. It takes the layout of the machine's
// structures from gHotSpotVMStructs, the table that HotSpot exports for debuggers. It finds objects only with
// compressed references and class pointers, which are the default.
type hotSpot struct {
	memory io.ReaderAt
	// fields has an offset, or the address of a static field, for each "Type::field".
	fields  map[string]uint64
	classes map[string]uint64
	// The bases and shifts expand compressed pointers.
	objectBase, objectShift, classBase, classShift uint64
}

// openHotSpot returns nil unless the process has loaded libjvm.so. It does not list the classes.
func openHotSpot(memory io.ReaderAt, pid int, mappings []*procfs.ProcMap) *hotSpot {
	index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Execute && path.Base(mapping.Pathname) == "libjvm.so"
	})
	if index < 0 {
		return nil
	}
	var tableAddress uint64
	for _, symbol := range readSymbols(pid, mappings[index], elf.STT_OBJECT) {
		if symbol.Name == "gHotSpotVMStructs" {
			tableAddress = readWord(memory, symbol.Value)
		}
	}
	vm := &hotSpot{memory: memory, fields: map[string]uint64{}, classes: map[string]uint64{}}
	for index := range uint64(maxEntryCount) {
		entry := tableAddress + index*entryBytes
		typeName := vm.readString(entry + entryTypeName)
		if typeName == "" {
			break
		}
		value := readWord(memory, entry+entryOffset)
		if vm.readUint32(entry+entryIsStatic) != 0 {
			value = readWord(memory, entry+entryAddress)
		}
		vm.fields[typeName+"::"+vm.readString(entry+entryFieldName)] = value
	}
	// These fields have had three names since Java 8.
	findStatic := func(typeName, structName, name string) uint64 {
		return max(vm.fields[typeName+"::"+name], vm.fields[typeName+"::"+structName+"."+name], vm.fields["Universe::"+structName+"."+name])
	}
	vm.objectBase = readWord(memory, findStatic("CompressedOops", "_narrow_oop", "_base"))
	vm.objectShift = vm.readUint32(findStatic("CompressedOops", "_narrow_oop", "_shift"))
	vm.classBase = readWord(memory, findStatic("CompressedKlassPointers", "_narrow_klass", "_base"))
	vm.classShift = vm.readUint32(findStatic("CompressedKlassPointers", "_narrow_klass", "_shift"))
	return vm
}

func (vm *hotSpot) listClasses() {
	stepCount := 0
	for loader := vm.readField(0, "ClassLoaderDataGraph::_head"); loader != 0 && stepCount < maxClassCount; stepCount++ {
		for class := vm.readField(loader, "ClassLoaderData::_klasses"); class != 0 && stepCount < maxClassCount; stepCount++ {
			vm.classes[vm.readClassName(class)] = class
			class = vm.readField(class, "Klass::_next_link")
		}
		loader = vm.readField(loader, "ClassLoaderData::_next")
	}
}

func (vm *hotSpot) readClassName(class uint64) string {
	symbol := vm.readField(class, "Klass::_name")
	length := min(uint16(vm.readField(symbol, "Symbol::_length")), maxNameBytes)
	return string(readBytes(vm.memory, symbol+vm.fields["Symbol::_body"], int(length)))
}

// listCallers returns the classes of a thread's interpreted frames, innermost first. It ends at a compiled frame.
func (vm *hotSpot) listCallers(framePointer uint64) (classNames []string) {
	const methodOffset = 24 // below the frame pointer
	for range maxFrameCount {
		constants := vm.readField(vm.readField(readWord(vm.memory, framePointer-methodOffset), "Method::_constMethod"), "ConstMethod::_constants")
		if class := vm.readField(constants, "ConstantPool::_pool_holder"); class != 0 && vm.readField(class, "InstanceKlass::_constants") == constants {
			classNames = append(classNames, vm.readClassName(class))
		}
		framePointer = readWord(vm.memory, framePointer)
	}
	return classNames
}

// findInstances returns the objects of some classes, unreachable ones included. It omits what a collection has left at the old
// address of an object, whose references point at memory that has been reused.
func (vm *hotSpot) findInstances(mappings []*procfs.ProcMap, classNames ...string) (objects []uint64) {
	var classPointers []uint32
	for _, name := range classNames {
		if class, isLoaded := vm.classes[name]; isLoaded {
			classPointers = append(classPointers, uint32((class-vm.classBase)>>vm.classShift))
		}
	}
	if len(classPointers) == 0 {
		return nil
	}
	slices.Sort(classPointers)
	region := vm.readField(0, "Universe::_collectedHeap") + vm.fields["CollectedHeap::_reserved"]
	heapStart := vm.readField(region, "MemRegion::_start")
	heapEnd := heapStart + 8*vm.readField(region, "MemRegion::_word_size")
	for _, mapping := range mappings {
		end := min(heapEnd, uint64(mapping.EndAddr))
		for start := max(heapStart, uint64(mapping.StartAddr)); mapping.Perms.Write && start < end; start += heapBlockBytes {
			block := readBytes(vm.memory, start, int(min(heapBlockBytes, end-start)))
			for offset := 0; offset+8 <= len(block); offset += 8 {
				object := start + uint64(offset) - classPointerOffset
				if _, isFound := slices.BinarySearch(classPointers, binary.LittleEndian.Uint32(block[offset:])); isFound && readWord(vm.memory, object)&forwardedBits != forwardedBits {
					objects = append(objects, object)
				}
			}
		}
	}
	return objects
}

// listReferences returns the distinct objects of className that the first byteCount bytes of object refer to.
func (vm *hotSpot) listReferences(object, byteCount uint64, className string) (targets []uint64) {
	for offset := uint64(firstFieldOffset); offset < min(byteCount, maxObjectBytes); offset += 4 {
		target := vm.objectBase + vm.readUint32(object+offset)<<vm.objectShift
		if vm.getClass(target) == vm.classes[className] && !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	return targets
}

func (vm *hotSpot) getClass(object uint64) uint64 {
	return vm.classBase + vm.readUint32(object+classPointerOffset)<<vm.classShift
}

// isInstance reports whether object is of className or of a subclass.
func (vm *hotSpot) isInstance(object uint64, className string) bool {
	return vm.isSubclass(vm.getClass(object), className)
}

// listSubclasses includes className itself.
func (vm *hotSpot) listSubclasses(className string) (names []string) {
	for name, class := range vm.classes {
		if vm.classes[className] != 0 && vm.isSubclass(class, className) {
			names = append(names, name)
		}
	}
	return names
}

func (vm *hotSpot) isSubclass(class uint64, className string) bool {
	for index := 0; index < maxSuperclassCount && class != 0 && class != vm.classes[className]; index++ {
		class = vm.readField(class, "Klass::_super")
	}
	return class != 0 && class == vm.classes[className]
}

// getMirror returns the Class object of className, which ends in the static fields.
func (vm *hotSpot) getMirror(className string) uint64 {
	return readWord(vm.memory, vm.readField(vm.classes[className], "Klass::_java_mirror"))
}

// listStaticReferences returns the objects of className in the static fields of ownerName.
func (vm *hotSpot) listStaticReferences(ownerName, className string) []uint64 {
	count := uint64(uint16(vm.readField(vm.classes[ownerName], "InstanceKlass::_static_oop_field_count")))
	return vm.listReferences(vm.getMirror(ownerName), vm.getInstanceBytes("java/lang/Class")+4*count, className)
}

// listByteArrays returns the contents of the byte arrays in the fields of an instance of className.
func (vm *hotSpot) listByteArrays(object uint64, className string) (arrays []Span) {
	for _, array := range vm.listReferences(object, vm.getInstanceBytes(className), "[B") {
		arrays = append(arrays, Span{array + arrayDataOffset, vm.readUint32(array + firstFieldOffset)})
	}
	return arrays
}

func (vm *hotSpot) getInstanceBytes(className string) uint64 {
	const flagMask = 7
	return vm.readUint32(vm.classes[className]+vm.fields["Klass::_layout_helper"]) &^ flagMask
}

func (vm *hotSpot) readField(structure uint64, name string) uint64 {
	return readWord(vm.memory, structure+vm.fields[name])
}

func (vm *hotSpot) readUint32(address uint64) uint64 {
	return uint64(binary.LittleEndian.Uint32(readBytes(vm.memory, address, 4)))
}

// readString follows a pointer to a C string.
func (vm *hotSpot) readString(pointerAddress uint64) string {
	text, _, _ := bytes.Cut(readBytes(vm.memory, readWord(vm.memory, pointerAddress), maxNameBytes), []byte{0})
	return string(text)
}

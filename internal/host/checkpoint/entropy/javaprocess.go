package entropy

// The JDK keeps the ID and the start time of its process from their first use, in ProcessHandleImpl.current. A copy has other ones.
const (
	processHandle = "java/lang/ProcessHandleImpl"
	// The offsets of the first two fields, which are longs.
	handleIDOffset, handleStartTimeOffset = 16, 24
	maxProcessID                          = 1 << 22
)

// prepareProcessHandle sets the handle's start time to 0, which matches any, and returns the address of its ID, if there is a handle.
func prepareProcessHandle(process StoppedProcess, vm *hotSpot) (idFields []uint64) {
	if vm.classes[processHandle] == 0 {
		return nil
	}
	for _, handle := range vm.listStaticReferences(processHandle, processHandle) {
		if id := readWord(vm.memory, handle+handleIDOffset); 0 < id && id <= maxProcessID {
			_, _ = process.Memory.WriteAt(make([]byte, 8), int64(handle+handleStartTimeOffset)) // the object was just read
			idFields = append(idFields, handle+handleIDOffset)
		}
	}
	return idFields
}

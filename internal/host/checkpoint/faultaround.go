package checkpoint

import (
	"golang.org/x/sys/unix"
)

// At a read fault the kernel also maps 15 neighbouring pages, and must unmap them at the exit. A heap is read too sparsely
// for that to pay. The only switch for one mapping is a userfaultfd for write protection, which here protects no page and
// receives no event. Before Linux 6.7 these calls fail, and only the gain is lost. See journal/fault-around.md.
const (
	userfaultUserModeOnly                   = 1
	userfaultAPI, userfaultRegister         = 0xc018aa3f, 0xc020aa00 // ioctl requests
	userfaultVersion, userfaultAsyncFeature = 0xaa, 1 << 15
	userfaultWriteProtectMode               = 2
)

// disableFaultAround follows the mappings. Descriptor 0 must be free.
func (r *restorer) disableFaultAround() {
	r.CallPrivileged(unix.SYS_USERFAULTFD, userfaultUserModeOnly).IgnoreFailure()
	r.CallPrivileged(unix.SYS_IOCTL, 0, userfaultAPI, r.Words(userfaultVersion, userfaultAsyncFeature, 0)).IgnoreFailure()
	for _, mapping := range r.process.Mappings {
		if mapping.DataFile != 0 && mapping.Protection&unix.PROT_EXEC == 0 {
			r.CallPrivileged(unix.SYS_IOCTL, 0, userfaultRegister, r.Words(mapping.Start, mapping.Length(), userfaultWriteProtectMode, 0)).IgnoreFailure()
		}
	}
	r.Call(unix.SYS_DUP2, 0, r.firstSpare+spareUserfault).IgnoreFailure()
	r.Call(unix.SYS_CLOSE, 0).IgnoreFailure()
}

// handOverUserfault sends the descriptor with one byte on Environment.Report. It stays open while that byte is unread, and
// the function cannot reach it.
func (r *restorer) handOverUserfault() {
	descriptor := r.firstSpare + spareUserfault
	rights := unix.UnixRights(int(descriptor))
	r.Call(unix.SYS_SENDMSG, r.environment.Report, r.Words(0, 0, r.Words(r.Words(0), 1), 1, r.Data(rights), uint64(len(rights)), 0), unix.MSG_NOSIGNAL).IgnoreFailure()
	r.Call(unix.SYS_CLOSE_RANGE, descriptor, descriptor)
}

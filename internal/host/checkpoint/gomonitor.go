package checkpoint

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The Go runtime's monitor thread polls every 20 µs while any goroutine runs. A copy that serves one short invocation at a time
// starts it anew for each event and each reply, which was 17 of an invocation's 41 context switches. With goMonitorSlack, the runtime takes
// a processor from a blocked system call that much later. See journal/checkout-wake-ups.md.
const (
	goMonitorSlack = 500 * time.Microsecond
	// monitorStackWords covers the frames between runtime.sysmon and the system call in which it sleeps.
	monitorStackWords = 32
)

// slowGoMonitor does nothing if it finds no such thread.
func (c *capture) slowGoMonitor() {
	code := c.goProgram.FindFunction("runtime.sysmon")
	isInMonitor := func(address uint64) bool { return address-code.Address < code.Length }
	for index := range c.process.Threads {
		thread, stack := &c.process.Threads[index], make([]uint64, monitorStackWords)
		if c.readValue(thread.Registers.Rsp, stack) == nil && slices.ContainsFunc(append(stack, thread.Registers.Rip), isInMonitor) {
			// A slack that the program has set follows, and so replaces this one.
			thread.Settings = slices.Insert(thread.Settings, 0, newSetting(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uint64(goMonitorSlack)).asOptional())
		}
	}
}

package launcher

// WaitRestored replaces WaitStarted for an entry from NewRestoreEntry. After it, the process has all
// its threads, and none of them runs the function's code until Resume, which must be called.
func (p *Process) WaitRestored(entry *Entry) error {
	if err := p.WaitPrepared(); err != nil {
		return err
	}
	return p.readProgress(entry.program.Bytes())
}

// Resume lets a restored process run. It may be called repeatedly.
func (p *Process) Resume() { p.control.Close() }

// WaitExited waits until the process has exited. It stays in /proc until Reap.
func (p *Process) WaitExited() { waitForExit(p.PID) }

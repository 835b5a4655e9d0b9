package checkpoint

import (
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// Zombie is a subprocess that has exited, and for which the process has not waited.
type Zombie struct {
	ID     int
	Status unix.WaitStatus
}

func (c *capture) captureSubprocesses() error {
	pids, err := procfile.ListNumbers(c.procPath("root/proc"))
	if err != nil {
		return err
	}
	self, err := procfile.ReadFields(c.procPath("status"))
	if err != nil {
		return err
	}
	selfID := self.GetInnermostID("NSpid")
	for _, pid := range pids {
		if pid == 1 || pid == selfID {
			continue
		}
		stat, err := procfile.ReadStat(c.procPath("root/proc", strconv.Itoa(pid), "stat"))
		switch {
		case procfile.IsGone(err):
		case err != nil:
			return err
		case stat[procfile.StatState] != "Z" || stat[procfile.StatThreadCount] != "1":
			return newUnsupportedError("subprocess %d %s, which is still running: wait for it during initialization, or start it in the handler",
				pid, stat[procfile.StatName])
		case stat[procfile.StatParent] == strconv.Itoa(selfID):
			status, _ := strconv.ParseUint(stat[procfile.StatExitStatus], 10, 32)
			c.process.Zombies = append(c.process.Zombies, Zombie{pid, unix.WaitStatus(status)})
		}
	}
	return nil
}

// restoreZombies comes first, while a fork is cheap and SIGCHLD is still discarded.
func (r *restorer) restoreZombies() {
	for _, zombie := range r.process.Zombies {
		clone := r.Clone(stub.CloneOptions{ExitSignal: uint64(unix.SIGCHLD), ID: zombie.ID})
		r.Call(unix.SYS_WAITID, unix.P_PID, uint64(zombie.ID), 0, unix.WEXITED|unix.WNOWAIT)
		parent := r.Nop()
		clone.BranchIfZero(r.Nop().Address())
		if zombie.Status.Signaled() {
			r.Call(unix.SYS_KILL, uint64(zombie.ID), uint64(zombie.Status.Signal()))
		}
		r.Call(unix.SYS_EXIT_GROUP, uint64(zombie.Status>>8))
		parent.ContinueAt(r.Nop().Address())
	}
}

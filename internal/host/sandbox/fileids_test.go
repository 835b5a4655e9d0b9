package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

// openDatabase takes the journal mode and a row count. The first file shifts the inode numbers of the others.
const openDatabase = `
import sqlite3
tempfile.gettempdir()
connect = lambda: sqlite3.connect("/tmp/seats.db", isolation_level=None, timeout=0)
database = connect()
database.execute("pragma journal_mode=%s")
database.execute("create table seats(number unique, holder)")
database.execute("begin")
database.executemany("insert into seats values (?, zeroblob(100))", [(-number,) for number in range(1, %d)])
database.execute("commit")
database.execute("pragma wal_checkpoint(truncate)")
`

const checkSecondConnection = `
for number in range(3):
    database.execute("insert into seats values (?, 'first')", (number,))
    other = connect()
    assert other.execute("select count(*) from seats where number >= 0").fetchone() == (number + 1,)
    other.close()
database.execute("begin immediate")
try:
    connect().execute("begin immediate")
except sqlite3.OperationalError:
    return
raise AssertionError("two connections hold the write lock")`

func TestSQLiteRecognizesItsFilesInACopy(t *testing.T) {
	t.Parallel()
	cases := map[string]pythonCase{"read-only at initialization": {fmt.Sprintf(openDatabase, "delete", 5000) + `
database.close()
database = sqlite3.connect("file:/tmp/seats.db?mode=ro", uri=True, isolation_level=None)`, `
database.execute("begin"); database.execute("select count(*) from seats").fetchall()
try:
    connect().execute("delete from seats")
except sqlite3.OperationalError as error:
    assert "locked" in str(error), error
    database.execute("commit")
    connect().execute("delete from seats")
    assert database.execute("select count(*) from seats").fetchone() == (0,)
else:
    raise AssertionError("a writer has ignored the reader's lock")`}}
	for _, mode := range []string{"delete", "wal"} {
		for _, rowCount := range []int{2, 5000} {
			cases[fmt.Sprintf("%s with %d rows", mode, rowCount)] = pythonCase{fmt.Sprintf(openDatabase, mode, rowCount), checkSecondConnection}
		}
	}
	runPythonCases(t, cases)
}

func TestDynamicLinkerRecognizesItsLibrariesInACopy(t *testing.T) {
	t.Parallel()
	const (
		findLibrary = `
import shutil
path = next(line.split()[-1] for line in open("/proc/self/maps") if "/libc.so" in line or "/libc-" in line)
path = os.path.dirname(path) + "/libm.so.6"
`
		check = `
os.symlink(path, "/tmp/alias.so")
assert ctypes.CDLL("/tmp/alias.so", mode=os.RTLD_NOLOAD)._handle == loaded._handle`
	)
	cases := map[string]pythonCase{
		"of the root": {findLibrary + `loaded = ctypes.CDLL(path)`, check},
		"in /tmp":     {findLibrary + `path = shutil.copy(path, "/tmp/copy.so"); loaded = ctypes.CDLL(path)`, check},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			invoke[any](t, restoreElsewhere(t, test.init), test.check)
		})
	}
}

// A copy once created the files in the order of their names, so "a" got the number that "b" had.
func TestSavedInodeNumberNamesNoOtherFileOfTmp(t *testing.T) {
	t.Parallel()
	const (
		prelude = `
import glob
os.chdir("/tmp")
create = lambda *paths: [open(path, "w").close() for path in paths]
read_inodes = lambda: {path: os.lstat(path).st_ino for path in glob.glob("**", recursive=True)}
`
		save    = "\nsaved = read_inodes()"
		compare = `assert read_inodes() == saved and sorted(os.listdir()) == sorted(path for path in saved if "/" not in path)`
	)
	runPythonCases(t, map[string]pythonCase{
		"files in another order than their names": {prelude + `create("b", "a")` + save, compare},
		"deleted files": {prelude + `tempfile.gettempdir(); create("c", "deleted", "a"); os.unlink("deleted")` + save, compare},
		"every type":    {prelude + `os.mkdir("z"); os.mkfifo("y"); create("z/x"); os.link("z/x", "w"); os.symlink("w", "v")` + save, compare},
		"many files":    {prelude + `create(*map(str, range(1000)))` + save, compare},
		"a file that is older than its directory": {prelude + `
create("b"); os.makedirs("d/e"); create("a"); os.rename("b", "d/e/b"); os.mkdir("c"); os.rename("d", "c/d")` + save, `
assert read_inodes().keys() == saved.keys()
assert all(inode == saved[path] or inode not in saved.values() for path, inode in read_inodes().items())`},
	})
}

// restoreElsewhere gives the copy other files as its root than the process had, as a host does.
func restoreElsewhere(t *testing.T, init string) *Sandbox {
	moved := filepath.Join(t.TempDir(), "snapshot")
	output, err := exec.Command("cp", "--archive", "--sparse=always", python.withInit(pythonPrelude+init).snapshot(t), moved).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return restore(t, openImage(t, sharedManager, moved))
}

func TestSavedNumbersIdentifyAFileOfThePackage(t *testing.T) {
	t.Parallel()
	restored := restoreElsewhere(t, `saved = os.stat(os.__file__)`)
	isSameFile := invoke[bool](t, restored, `return os.path.samestat(saved, os.stat(os.__file__))`)
	knownfailure.Expect(t, "a copy does not recognize a file by the numbers that initialization has saved", func(t require.TestingT) { require.True(t, isSameFile) })
}

func TestFilesOfTmpBehaveAsInAFreshProcess(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{
		"a shared mapping of a large file": {`
with open("/tmp/seats", "wb") as file:
    file.write(b"free" * (1 << 18))
os.link("/tmp/seats", "/tmp/seats-link")
with open("/tmp/seats", "rb") as file:
    seats = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)`, `
os.pwrite(os.open("/tmp/seats-link", os.O_WRONLY), b"sold", 0)
assert seats[:8] == b"soldfree"`},
		"the files of Unix sockets": {`
os.chdir("/tmp")
listener = socket.socket(socket.AF_UNIX); listener.bind("app.sock"); listener.listen(); os.chmod("app.sock", 0o600)
with socket.socket(socket.AF_UNIX) as closed:
    closed.bind("/tmp/closed.sock")`, `
socket.socket(socket.AF_UNIX).connect("/tmp/app.sock")
assert os.stat("/tmp/app.sock").st_mode & 0o777 == 0o600 and listener.getsockname() == "app.sock"
assert get_errno(socket.socket(socket.AF_UNIX).connect, "/tmp/closed.sock") == errno.ECONNREFUSED`},
	})
}

func TestStateThatDependsOnANameOrProcessIDIsRefused(t *testing.T) {
	t.Parallel()
	const bind = `listener = socket.socket(socket.AF_UNIX); os.chdir("/tmp"); listener.bind("app.sock"); listener.listen(); `
	for code, expected := range map[string]string{
		bind + `os.rename("app.sock", "final.sock")`: `bound to "app.sock"`,
		bind + `os.chdir("/")`:                       `bound to "app.sock"`,
		bind + `os.unlink("app.sock")`:               `bound to "app.sock"`,
		`libc.prctl(15, b"ZMQbg/Reaper")`:            "ZeroMQ",
	} {
		fixture := python.withInit(pythonPrelude + code)
		_, err := sharedManager.Snapshot(t.Context(), fixture.newDirectory(t), fixture.spec)
		var initError *InitError
		require.ErrorAs(t, err, &initError, code)
		require.Equal(t, ErrorTypeUnsupportedState, initError.Type)
		require.Contains(t, initError.Message, expected)
	}
}

func TestExecWrapperStartsTheInterpreter(t *testing.T) {
	t.Parallel()
	directory, spec := python.newDirectory(t), python.spec
	spec.Env = map[string]string{"AWS_LAMBDA_EXEC_WRAPPER": bundle.TaskRoot + "/wrapper"}
	_, err := sharedManager.Snapshot(t.Context(), directory, spec)
	require.ErrorContains(t, err, bundle.TaskRoot+"/wrapper")

	script := "#!/bin/sh\nexport PAYMENT_MODE=live\nexec \"$@\"\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, bundle.RootDirectory, bundle.TaskRoot, "wrapper"), []byte(script), 0o755))
	_, err = sharedManager.Snapshot(t.Context(), directory, spec)
	require.NoError(t, err)
	require.Equal(t, "live", invoke[string](t, restore(t, openImage(t, sharedManager, directory)), `return os.environ["PAYMENT_MODE"]`))
}

package banks

import (
	"context"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/relay/lab/testkit/loopback"
)

// A Postgres is a real server of a test's own.
type Postgres struct {
	t                 testing.TB
	bin, dir, address string
	as                *syscall.Credential // The server refuses to run as root.
	server            *exec.Cmd
	exited            chan struct{}
}

// NewPostgres starts one. If none is installed, it skips the test, or fails it where slow tests run, as they do in CI.
func NewPostgres(t testing.TB) *Postgres {
	t.Helper()
	initdb, _ := exec.LookPath("initdb")
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); initdb == "" && len(debian) > 0 {
		initdb = debian[len(debian)-1]
	}
	if missing := "this needs a PostgreSQL server: apt-get install postgresql"; initdb == "" && os.Getenv("RELAY_SLOW") != "" {
		t.Fatal(missing)
	} else if initdb == "" {
		t.Skip(missing)
	}
	p := &Postgres{t: t, bin: filepath.Dir(initdb), address: loopback.Address(t)}
	var err error
	p.dir, err = os.MkdirTemp("/tmp", "relay-postgres") // Another user must be able to reach it.
	p.check(err)
	t.Cleanup(func() { os.RemoveAll(p.dir) })
	if os.Getuid() == 0 {
		nobody, err := user.Lookup("nobody")
		p.check(err)
		uid, _ := strconv.Atoi(nobody.Uid)
		gid, _ := strconv.Atoi(nobody.Gid)
		p.as = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		p.check(os.Chown(p.dir, uid, gid))
	}
	if output, err := p.command("initdb", "-U", "bank", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	p.Start()
	t.Cleanup(func() {
		p.Signal(syscall.SIGCONT)
		p.server.Process.Signal(syscall.SIGQUIT) // Unlike a kill, this frees its shared memory.
		<-p.exited
	})
	return p
}

func (p *Postgres) check(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

func (p *Postgres) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.bin, name), append([]string{"-D", filepath.Join(p.dir, "data")}, args...)...)
	cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: p.as}
	return cmd
}

// URL is that of one of its databases.
func (p *Postgres) URL(database string) string {
	return "postgres://bank@" + p.address + "/" + database + "?sslmode=disable"
}

// Create makes a database, and returns its URL.
func (p *Postgres) Create(database string) string {
	p.check(p.exec("CREATE DATABASE " + pgx.Identifier{database}.Sanitize()))
	return p.URL(database)
}

func (p *Postgres) exec(sql string) error {
	conn, err := pgx.Connect(context.Background(), p.URL("postgres"))
	if err == nil {
		defer conn.Close(context.Background())
		_, err = conn.Exec(context.Background(), sql)
	}
	return err
}

// Start returns once the server answers. It will not start while a killed one's processes are still ending, so that is tried again.
func (p *Postgres) Start() {
	host, port, _ := net.SplitHostPort(p.address)
	log, err := os.Create(filepath.Join(p.dir, "log"))
	p.check(err)
	defer log.Close()
	launch := func() {
		server, exited := p.command("postgres", "-h", host, "-p", port, "-k", "", "-c", "dynamic_shared_memory_type=mmap"), make(chan struct{})
		server.Stderr = log
		p.check(server.Start())
		p.server, p.exited = server, exited
		go func() { server.Wait(); close(exited) }()
	}
	launch()
	for began := time.Now(); p.exec("SELECT") != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			text, _ := os.ReadFile(log.Name())
			p.t.Fatalf("PostgreSQL does not start:\n%s", text)
		}
		select {
		case <-p.exited:
			launch()
		default:
		}
	}
}

// Signal reaches every process of the server, each of which has a session of its own.
func (p *Postgres) Signal(signal syscall.Signal) {
	p.server.Process.Signal(syscall.SIGSTOP) // So that it starts no more meanwhile.
	children, _ := exec.Command("pgrep", "-P", strconv.Itoa(p.server.Process.Pid)).Output()
	for child := range strings.FieldsSeq(string(children)) {
		if pid, err := strconv.Atoi(child); err == nil {
			syscall.Kill(pid, signal)
		}
	}
	p.server.Process.Signal(signal)
}

// Kill ends the server at once.
func (p *Postgres) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

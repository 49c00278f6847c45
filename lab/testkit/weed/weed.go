// Package weed runs SeaweedFS, a real S3-compatible server, on the loopback address. It reports to nobody, and takes one static key.
package weed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
)

// The server's one key, and the bucket that keeps versions.
const (
	KeyID, Secret = "relay-tests", "not-a-secret-at-all"
	Bucket        = "relay"
)

// Find returns the program, which RELAY_WEED names, or else the PATH has.
func Find() (string, error) { return exec.LookPath(cmp.Or(os.Getenv("RELAY_WEED"), "weed")) }

// A Server keeps its objects in a folder.
type Server struct {
	Client *minio.Client
	dir    string
	ports  [8]int // Two for each of its parts.
	cmd    *exec.Cmd
	ended  chan struct{}
}

// New starts one for a test. Without the program the test is skipped, unless RELAY_WEED is set, as it is in CI.
func New(t testing.TB) *Server {
	t.Helper()
	if _, err := Find(); err != nil && os.Getenv("RELAY_WEED") == "" {
		t.Skip("it needs SeaweedFS: put weed on the PATH, or name it in RELAY_WEED")
	}
	port := loopback.Block(t) - 1
	s, err := Start(t.TempDir(), func() (int, error) { port++; return port, nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Kill)
	return s
}

// Start starts one in a folder, and makes its bucket.
func Start(dir string, nextPort func() (int, error)) (_ *Server, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	s := &Server{dir: dir}
	for i := range s.ports {
		if s.ports[i], err = nextPort(); err != nil {
			return nil, err
		}
	}
	identities := fmt.Sprintf(`{"identities": [{"name": "relay", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List", "Tagging"]}]}`, KeyID, Secret)
	s.Client, err = minio.New(s.address(), &minio.Options{Creds: credentials.NewStaticV4(KeyID, Secret, ""), Region: "us-east-1", Transport: new(http.Transport), MaxRetries: 1})
	err = errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(s.path("s3.json"), []byte(identities), 0o600), os.WriteFile(s.path("keys"), []byte(KeyID+"\n"+Secret+"\n"), 0o600))
	if err == nil {
		err = s.Restart()
	}
	return s, err
}

func (s *Server) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Server) address() string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(s.ports[0])) }

// Settings are those with which a node reaches it.
func (s *Server) Settings() config.Store {
	return config.Store{Endpoint: "http://" + s.address(), Region: "us-east-1", CredentialsFile: s.path("keys")}
}

// Set has the settings, as local.Options takes them, with which each firm of a network keeps its only archive there.
func (s *Server) Set() []string {
	c := s.Settings()
	return []string{
		fmt.Sprintf("archive=%q", URL("{firm}")), fmt.Sprintf("store.endpoint=%q", c.Endpoint), fmt.Sprintf("store.region=%q", c.Region),
		fmt.Sprintf("store.credentials_file=%q", c.CredentialsFile), "store.only_copy=true",
	}
}

// URL names a place in its bucket.
func URL(prefix string) string { return "s3://" + Bucket + "/" + prefix }

// Restart starts a server that has been killed, and waits until it takes writes.
func (s *Server) Restart() error {
	program, err := Find()
	if err != nil {
		return err
	}
	args := []string{
		"-logtostderr", "server", "-dir=" + s.dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=200", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + s.path("s3.json"), "-s3.port.iceberg=0",
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, s.ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, s.ports[2*i+1]))
	}
	log, err := os.OpenFile(s.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	s.cmd = exec.Command(program, args...)
	s.cmd.Dir, s.cmd.Env, s.cmd.Stdout, s.cmd.Stderr = s.dir, []string{"HOME=" + s.dir}, log, log
	dieWithParent(s.cmd)
	started, ended := make(chan error), make(chan struct{})
	go func(cmd *exec.Cmd) {
		runtime.LockOSThread() // Its parent is this thread.
		defer close(ended)
		started <- cmd.Start()
		_ = cmd.Wait() // It only ever ends by a signal.
	}(s.cmd)
	if s.ended, err = ended, <-started; err != nil {
		s.cmd = nil
		return err
	}
	for began := time.Now(); time.Since(began) < 3*time.Minute; time.Sleep(100 * time.Millisecond) {
		if err = s.prepare(); err == nil {
			return nil
		}
	}
	s.Kill()
	return fmt.Errorf("SeaweedFS did not start, and %s may say why: %w", log.Name(), err)
}

func (s *Server) prepare() error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	made, err := s.Client.BucketExists(ctx, Bucket)
	if err == nil && !made {
		err = s.Client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{})
	}
	if err == nil {
		err = s.Client.EnableVersioning(ctx, Bucket)
	}
	if err == nil {
		const size = 64 << 10 // Too large for it to keep without its volume server.
		_, err = s.Client.PutObject(ctx, Bucket, "ready", strings.NewReader(strings.Repeat(".", size)), size, minio.PutObjectOptions{})
	}
	return err
}

// Signal pauses the server, or wakes it.
func (s *Server) Signal(signal syscall.Signal) error { return s.cmd.Process.Signal(signal) }

// Kill ends it at once, and keeps its folder.
func (s *Server) Kill() {
	if s.cmd != nil {
		_ = s.cmd.Process.Kill() // It may have ended.
		<-s.ended
		s.cmd = nil
	}
}

// Break leaves a key as a kill in the middle of its first write may: with a folder for its versions, and no note of the latest.
func (s *Server) Break(key string) error {
	answer, err := http.Post(fmt.Sprintf("http://127.0.0.1:%d/buckets/%s/%s.versions/", s.ports[6], Bucket, key), "", nil)
	if err != nil {
		return err
	} else if answer.StatusCode != http.StatusCreated {
		err = fmt.Errorf("breaking %s: %s", key, answer.Status)
	}
	return errors.Join(err, answer.Body.Close())
}

// Objects returns the sizes of those under a prefix, by key.
func (s *Server) Objects(prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for o := range s.Client.ListObjectsIter(context.Background(), Bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if o.Err != nil {
			return nil, o.Err
		}
		sizes[o.Key] = o.Size
	}
	return sizes, nil
}

// Wipe deletes every object under a prefix.
func (s *Server) Wipe(prefix string) error {
	sizes, err := s.Objects(prefix)
	for key := range sizes {
		err = errors.Join(err, s.Client.RemoveObject(context.Background(), Bucket, key, minio.RemoveObjectOptions{}))
	}
	return err
}

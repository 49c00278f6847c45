package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/testkit/weed"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want(t *testing.T, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Errorf("got %v, want %v", err, kind)
	}
}

// outOfReach is an error that says nothing about what the store has.
func outOfReach(t *testing.T, err error) {
	t.Helper()
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) || errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v from a store that could not say", err)
	}
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func keep(s Store, key string, data []byte) error {
	return Keep(s, key, bytes.NewReader(data), int64(len(data)))
}

func open(t *testing.T, url string, settings config.Store) Store {
	t.Helper()
	s, err := Open(t.Context(), url, settings, vfs.Default)
	must(t, err)
	return s
}

// keepsItsPromises checks all that a Store promises while it is up.
func keepsItsPromises(t *testing.T, s Store) {
	for i, size := range []int{0, 1, blockSize, 11 << 20} {
		key, data := fmt.Sprint("a/b+", i, "/c"), noise(1, size)
		must(t, keep(s, key, data))
		must(t, keep(s, key, data))
		want(t, keep(s, key, noise(1, size+1)), ErrDiffers)
		if size > 0 {
			want(t, keep(s, key, data[:size-1]), ErrDiffers)
			want(t, keep(s, key, noise(2, size)), ErrDiffers)
		}
		want(t, s.ReadAt(key, make([]byte, size+1), 0), io.ErrUnexpectedEOF)
		m := NewMount(vfs.Default, s)
		if got, err := files.Read(m, m.PathJoin(s.URL(), key)); err != nil || !bytes.Equal(got, data) {
			t.Errorf("read %d of %d bytes: %v", len(got), size, err)
		}
	}
	want(t, s.ReadAt("a/none", make([]byte, 1), 0), fs.ErrNotExist)

	var racers sync.WaitGroup
	var kept atomic.Int32
	for i := range 8 {
		racers.Go(func() {
			if keep(s, "a/race", noise(byte(i), 200_000)) == nil {
				kept.Add(1)
			}
		})
	}
	if racers.Wait(); kept.Load() != 1 {
		t.Errorf("%d writers of one key were told that it has their bytes", kept.Load())
	}

	const many = 1100 // More than a page of a listing.
	for i := range many {
		must(t, s.Put(fmt.Sprint("many/", i), strings.NewReader("x"), 1))
	}
	must(t, errors.Join(s.Remove("many/7"), s.Remove("many/7")))
	if entries, err := s.List("many"); err != nil || len(entries) != many-1 || entries[0] != (Entry{Name: "0", Size: 1}) {
		t.Errorf("it lists %d: %v", len(entries), err)
	}
	if entries, err := s.List(""); err != nil || !slices.Equal(entries, []Entry{{"a", 0, true}, {"many", 0, true}}) {
		t.Errorf("its top has %v: %v", entries, err)
	}
	if entries, err := s.ListAfter("", "b"); err != nil || !slices.Equal(entries, []Entry{{"many", 0, true}}) {
		t.Errorf("the end of its top has %v: %v", entries, err)
	}
}

func failsWhileGone(t *testing.T, s Store) {
	t.Helper()
	_, err := s.List("a")
	for _, err := range []error{err, s.ReadAt("a/none", make([]byte, 1), 0), s.Remove("a/none"), keep(s, "a/new", nil), s.Safe()} {
		outOfReach(t, err)
	}
}

func TestAFolderIsAStore(t *testing.T) {
	slow.Medium(t)
	disk := vfs.NewMem()
	s, err := Open(t.Context(), "file:///cold/a/", config.Store{}, disk)
	must(t, err)
	failsWhileGone(t, s)
	must(t, disk.MkdirAll("/cold/a", 0o700))
	keepsItsPromises(t, s)
}

func TestABucketIsAStore(t *testing.T) {
	slow.Test(t)
	server := weed.New(t)
	s := open(t, weed.URL("kenya"), server.Settings())
	s.(*bucket).part = 5 << 20
	keepsItsPromises(t, s)
	want(t, s.(*bucket).putInParts("a/race", bytes.NewReader(noise(9, 6<<20)), 6<<20), fs.ErrExist)

	must(t, s.Safe())
	must(t, server.Client.SuspendVersioning(t.Context(), weed.Bucket))
	outOfReach(t, s.Safe())

	stranger := server.Settings()
	stranger.CredentialsFile = filepath.Join(t.TempDir(), "keys")
	must(t, os.WriteFile(stranger.CredentialsFile, []byte(weed.KeyID+"\nwrong\n"), 0o600))
	failsWhileGone(t, open(t, weed.URL("kenya"), stranger))
	_, err := open(t, "s3://no-such-bucket", server.Settings()).List("")
	outOfReach(t, err)
	server.Kill()
	failsWhileGone(t, s)
}

func TestAnObjectWhoseNameIsBrokenTakesTheNext(t *testing.T) {
	slow.Test(t)
	server := weed.New(t)
	s := open(t, weed.URL("kenya"), server.Settings())
	s.(*bucket).part = 5 << 20
	for _, name := range []string{"a/large", "a/small", "a/small~2", probeKey} {
		must(t, server.Break("kenya/"+name))
	}
	must(t, s.Safe())
	must(t, errors.Join(keep(s, "a/large", noise(1, 6<<20)), keep(s, "a/small", noise(1, 9)), keep(s, "a/small.x", noise(1, 1))))
	want(t, keep(s, "a/small", noise(2, 9)), ErrDiffers)
	if sizes, err := server.Objects("kenya/a/"); err != nil || len(sizes) != 3 || sizes["kenya/a/small~3"] != 9 {
		t.Errorf("the bucket has %v: %v", sizes, err)
	}
	if entries, err := s.List("a"); err != nil || !slices.Equal(entries, []Entry{{"large", 6 << 20, false}, {"small", 9, false}, {"small.x", 1, false}}) {
		t.Errorf("it lists %v: %v", entries, err)
	}

	// Its keeper mends the first name, which must not let a write take the object's place.
	must(t, server.Client.RemoveObject(t.Context(), weed.Bucket, "kenya/a/small", minio.RemoveObjectOptions{}))
	want(t, keep(s, "a/small", noise(2, 9)), ErrDiffers)
	must(t, s.Remove("a/small"))
	want(t, s.ReadAt("a/small", make([]byte, 1), 0), fs.ErrNotExist)
}

func mock(t *testing.T, serve http.HandlerFunc) Store {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	return open(t, "s3://relay/a", config.Store{Endpoint: server.URL, Region: "here"})
}

func TestAServerThatIgnoresConditionsIsNotSafe(t *testing.T) {
	s := mock(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	})
	if err := s.Safe(); err == nil || !strings.Contains(err.Error(), "If-None-Match") {
		t.Error(err)
	}
}

func TestAnAnswerThatIsCutOffIsNotAShortObject(t *testing.T) {
	s := mock(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		fmt.Fprint(w, "short")
	})
	outOfReach(t, s.ReadAt("x", make([]byte, 10), 0))
}

func TestNothingIsAssumedOfAStoreThatTheOperatorHasNotSaid(t *testing.T) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	here := "http://127.0.0.1:1"
	for _, c := range []struct{ url, endpoint, problem string }{
		{"s3://relay/a", "", "needs an endpoint"},
		{"s3://relay/a", "127.0.0.1:1", "needs an endpoint"},
		{"s3://relay/a", here, "needs credentials"},
		{"s3://id:secret@relay/a", here, "not a store's URL"},
		{"s3://relay/a?region=x", here, "not a store's URL"},
		{"s3://relay/a/../b", here, "not a store's URL"},
		{"s3:///a", here, "not a store's URL"},
		{"file://nas/a", here, "not a store's URL"},
	} {
		if _, err := Open(context.Background(), c.url, config.Store{Endpoint: c.endpoint}, vfs.Default); err == nil || !strings.Contains(err.Error(), c.problem) {
			t.Errorf("%s at %q: %v", c.url, c.endpoint, err)
		}
	}
}

func TestAStoreThatHangsHoldsNoCallerForLong(t *testing.T) {
	slow.Test(t)
	s := mock(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for range 2 {
		_, err := s.List("a")
		outOfReach(t, err)
		if err := s.ReadAt("a/b", make([]byte, 1), 0); !strings.Contains(err.Error(), "does not answer") {
			t.Errorf("the next call got %v", err)
		}
		failsWhileGone(t, s)
		time.Sleep(restTime)
	}
}

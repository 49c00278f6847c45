package objects

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"example.com/relay/internal/config"
)

const (
	// A request has so long, and a second more for each slowest bytes. A read gives up before a replica takes its archive to hang.
	readTime, writeTime = 5 * time.Second, 30 * time.Second
	slowest             = 256 << 10
	// After a request has run out of time, others fail at once for so long. Those that wait behind it then get their turns.
	restTime = 5 * time.Second
	// A larger object is written in parts of this size, of which S3 takes 10,000.
	partSize = 64 << 20
	// probeKey is written twice, to see whether the store refuses that.
	probeKey = ".probe"
)

// A bucket is a store on an S3-compatible server.
type bucket struct {
	ctx               context.Context
	client            *minio.Core
	url, name, prefix string
	part              int64
	stalled           atomic.Pointer[time.Time]
}

func openBucket(ctx context.Context, place, name, prefix string, s config.Store) (Store, error) {
	address := cmp.Or(s.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%s needs an endpoint such as https://s3.eu-west-1.amazonaws.com: set endpoint under [store], or AWS_ENDPOINT_URL", place)
	}
	keys, err := credentialsOf(s)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", place, err)
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: 3,
		Region: cmp.Or(s.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", place, err)
	}
	client.SetS3EnableDualstack(false) // Or it would contact another host than the one named.
	return &bucket{ctx: ctx, client: client, url: place, name: name, prefix: strings.TrimPrefix(prefix+"/", "/"), part: partSize}, nil
}

// credentialsOf takes one source, and never falls back on another.
func credentialsOf(s config.Store) (*credentials.Credentials, error) {
	switch id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"); {
	case s.MetadataService:
		return credentials.NewIAM(""), nil
	case s.CredentialsFile != "":
		keys := credentials.New(keyFile(s.CredentialsFile))
		_, err := keys.GetWithContext(nil)
		return keys, err
	case id != "" && secret != "":
		return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	}
	return nil, errors.New("it needs credentials: set credentials_file under [store], or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
}

// A keyFile is read for each request, so that a key can be changed while its node runs.
type keyFile string

func (keyFile) IsExpired() bool { return true }

func (f keyFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return f.Retrieve()
}

func (f keyFile) Retrieve() (credentials.Value, error) {
	text, err := config.ReadText(string(f))
	words := strings.Fields(string(text))
	if err != nil {
		return credentials.Value{}, fmt.Errorf("reading the store's credentials: %v", err) // Not fs.ErrNotExist.
	} else if len(words) < 2 || len(words) > 3 {
		return credentials.Value{}, fmt.Errorf("%s must have the ID of an access key, and on the next line its secret", f)
	}
	words = append(words, "")
	return credentials.Value{AccessKeyID: words[0], SecretAccessKey: words[1], SessionToken: words[2], SignerType: credentials.SignatureV4}, nil
}

func (b *bucket) URL() string { return b.url }

// do makes a request, and gives its error the meaning that a Store promises.
func (b *bucket) do(key string, limit time.Duration, bytes int64, request func(context.Context) error) error {
	if err := b.ctx.Err(); err != nil {
		return err
	} else if at := b.stalled.Load(); at != nil && time.Since(*at) < restTime {
		return fmt.Errorf("%s does not answer in time", b.url)
	}
	ctx, cancel := context.WithTimeout(b.ctx, limit+time.Duration(bytes/slowest)*time.Second)
	defer cancel()
	err := request(ctx)
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case b.ctx.Err() != nil:
		return b.ctx.Err()
	case ctx.Err() != nil:
		b.stalled.Store(new(time.Now()))
	case code == minio.NoSuchKey:
		return fmt.Errorf("%s/%s: %w", b.url, key, fs.ErrNotExist)
	case code == minio.PreconditionFailed:
		return fmt.Errorf("%s/%s: %w", b.url, key, fs.ErrExist)
	case code == minio.InternalError:
		return fmt.Errorf("%s/%s: %w", b.url, key, errInternal)
	case code == minio.InvalidRange, err == errShort:
		return fmt.Errorf("%s/%s: %w", b.url, key, io.ErrUnexpectedEOF)
	}
	return fmt.Errorf("%s/%s: %v", b.url, key, err) // An answer that was cut off must not pass for an object that is.
}

var errShort = errors.New("the object ends sooner")

// Put looks first, which spares a repeat its upload, and protects the object on a server that ignores conditions.
func (b *bucket) Put(key string, from io.ReaderAt, size int64) error {
	if taken, err := b.taken(key); err != nil {
		return err
	} else if len(taken) > 0 {
		return fmt.Errorf("%s/%s: %w", b.url, key, fs.ErrExist)
	}
	return b.write(key, from, size)
}

func ifAbsent() minio.PutObjectOptions {
	o := minio.PutObjectOptions{DisableContentSha256: true} // We give that of the whole body.
	o.SetMatchETagExcept("*")
	return o
}

// sumsOf returns the two that a server checks. One that locks objects insists on the MD5.
func sumsOf(body *io.SectionReader) (md5Base64, sha256Hex string, _ error) {
	weak, strong := md5.New(), sha256.New()
	_, err := io.Copy(io.MultiWriter(weak, strong), io.NewSectionReader(body, 0, body.Size()))
	return base64.StdEncoding.EncodeToString(weak.Sum(nil)), hex.EncodeToString(strong.Sum(nil)), err
}

func (b *bucket) putWhole(key string, body *io.SectionReader) error {
	weak, strong, err := sumsOf(body)
	if err != nil {
		return err
	}
	return b.do(key, writeTime, body.Size(), func(ctx context.Context) error {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+key, body, body.Size(), weak, strong, ifAbsent())
		return err
	})
}

func (b *bucket) putInParts(key string, from io.ReaderAt, size int64) error {
	var upload string
	var parts []minio.CompletePart
	err := b.do(key, writeTime, 0, func(ctx context.Context) (err error) {
		upload, err = b.client.NewMultipartUpload(ctx, b.name, b.prefix+key, minio.PutObjectOptions{})
		return err
	})
	for at := int64(0); at < size && err == nil; at += b.part {
		body, o := io.NewSectionReader(from, at, min(b.part, size-at)), minio.PutObjectPartOptions{DisableContentSha256: true}
		if o.Md5Base64, o.Sha256Hex, err = sumsOf(body); err != nil {
			break
		}
		err = b.do(key, writeTime, body.Size(), func(ctx context.Context) error {
			part, err := b.client.PutObjectPart(ctx, b.name, b.prefix+key, upload, len(parts)+1, body, body.Size(), o)
			parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
			return err
		})
	}
	if err == nil {
		err = b.do(key, writeTime, size/16, func(ctx context.Context) error {
			_, err := b.client.CompleteMultipartUpload(ctx, b.name, b.prefix+key, upload, parts, ifAbsent())
			return err
		})
	}
	if err != nil && upload != "" { // If this fails too, the parts are left to the bucket's rule for unfinished uploads.
		_ = b.do(key, readTime, 0, func(ctx context.Context) error {
			return b.client.AbortMultipartUpload(ctx, b.name, b.prefix+key, upload)
		})
	}
	return err
}

func (b *bucket) ReadAt(key string, into []byte, at int64) error {
	err := b.read(key, into, at)
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errInternal) {
		return err
	}
	taken, unlisted := b.taken(key)
	if len(taken) == 0 {
		return cmp.Or(unlisted, err)
	}
	return b.read(taken[0], into, at)
}

func (b *bucket) read(key string, into []byte, at int64) error {
	var o minio.GetObjectOptions
	if err := o.SetRange(at, at+int64(len(into))-1); err != nil {
		return err
	}
	return b.do(key, readTime, int64(len(into)), func(ctx context.Context) error {
		body, info, header, err := b.client.GetObject(ctx, b.name, b.prefix+key, o)
		if err != nil {
			return err
		}
		defer body.Close()
		switch {
		case info.Size > 0 && at > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", at)):
			return errors.New("the store does not serve ranges")
		case info.Size >= 0 && info.Size < int64(len(into)):
			return errShort
		}
		_, err = io.ReadFull(body, into)
		return err
	})
}

func (b *bucket) List(folder string) ([]Entry, error) { return b.ListAfter(folder, "") }

func (b *bucket) ListAfter(folder, name string) ([]Entry, error) {
	entries, err := b.list(strings.TrimPrefix(folder+"/", "/"), "", name)
	for i := range entries {
		entries[i].Name = keyOf(entries[i].Name)
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name && a.Folder == b.Folder }), err
}

// list returns the names in a folder that begin in one way and come after one, in order. The folder is empty, or ends with a slash.
func (b *bucket) list(folder, beginning, after string) (entries []Entry, _ error) {
	prefix := b.prefix + folder
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	o := minio.ListObjectsOptions{Prefix: prefix + beginning, FetchOwner: new(false)}
	if after != "" {
		o.StartAfter = prefix + after
	}
	listing := b.client.Client.ListObjects(ctx, b.name, o)
	defer func() {
		cancel()
		for range listing {
		}
	}()
	const page = 1000
	for more := true; more; {
		err := b.do(folder+beginning, readTime, 0, func(ctx context.Context) error {
			for n := 0; n < page && more; n++ {
				var o minio.ObjectInfo
				select {
				case o, more = <-listing:
				case <-ctx.Done():
					return ctx.Err()
				}
				if name, isFolder := strings.CutSuffix(strings.TrimPrefix(o.Key, prefix), "/"); o.Err != nil {
					return errors.New(o.Err.Error()) // Not even a missing bucket is an empty one.
				} else if name > after && name != "." && name != ".." {
					entries = append(entries, Entry{name, o.Size, isFolder})
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, nil
}

func (b *bucket) Remove(key string) error {
	taken, err := b.taken(key)
	for i := 0; i < len(taken) && err == nil; i++ {
		err = b.do(taken[i], writeTime, 0, func(ctx context.Context) error {
			return b.client.RemoveObject(ctx, b.name, b.prefix+taken[i], minio.RemoveObjectOptions{})
		})
	}
	return err
}

func (b *bucket) Safe() error {
	err := b.do("", readTime, 0, func(ctx context.Context) error {
		versioning, err := b.client.GetBucketVersioning(ctx, b.name)
		if err == nil && !versioning.Enabled() {
			err = errors.New("its bucket does not keep versions: turn versioning on")
		}
		return err
	})
	for tries := 0; tries < 2 && err == nil; tries++ {
		err = b.write(probeKey, strings.NewReader("\n"), 1)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s lets a write replace an object, in spite of If-None-Match", b.url))
}

package config

import (
	"net/url"
	"path"
	"strings"
)

// Store says how to reach the object store that s3:// URLs name. What is left out comes from the usual AWS_ variables of the environment.
type Store struct {
	Endpoint        string `toml:"endpoint,omitempty" comment:"The store's address, such as 'https://s3.eu-west-1.amazonaws.com'."`
	Region          string `toml:"region,omitempty" help:"The store's region. What this section leaves out comes from the usual AWS_ variables of the environment."`
	CredentialsFile string `toml:"credentials_file,omitempty" comment:"A file with the ID of an access key, and on the next line its secret."`
	// MetadataService spares the operator a file of keys. It is off because a node contacts nothing that its operator has not named.
	// Turn it on for a cloud machine that has a role. See journal/object-storage.md.
	MetadataService bool `toml:"metadata_service,omitempty" comment:"Ask the cloud for the credentials of this machine's role."`
	// OnlyCopy stops the node's disk from growing. It is off because old history then lasts only as long as the store does.
	// Turn it on once the store is as safe as the guide asks. See journal/object-storage.md.
	OnlyCopy bool `toml:"only_copy,omitempty" comment:"Delete what is archived from this node's disk, once it has been read back from the store."`
}

// IsStore reports whether a path is the URL of a place in an object store.
func IsStore(path string) bool {
	return strings.HasPrefix(path, "s3://") || strings.HasPrefix(path, "file://")
}

// storeOf is empty for an ordinary folder.
func storeOf(archive string) string {
	if IsStore(archive) {
		return archive
	}
	return ""
}

// ParseStore returns such a URL's parts, or false if it is malformed. A folder has no bucket.
func ParseStore(place string) (bucket, prefix string, ok bool) {
	u, err := url.Parse(place)
	if err != nil || !IsStore(place) || strings.ContainsAny(place, "?#%") || u.User != nil || u.Port() != "" {
		return "", "", false
	}
	prefix = strings.TrimSuffix(u.Path, "/")
	return u.Host, prefix, (u.Host == "") == (u.Scheme == "file") && (prefix == "" && u.Host != "" || prefix == path.Clean(prefix) && prefix != "/")
}

// StoreSettings has its paths resolved.
func (n *Node) StoreSettings() (s Store) {
	if n.Store != nil {
		if s = *n.Store; s.CredentialsFile != "" {
			s.CredentialsFile = n.Resolve(s.CredentialsFile)
		}
	}
	return s
}

func (r *review) store() {
	if IsStore(r.Archive) {
		_, _, ok := ParseStore(r.Archive)
		r.need(ok, "archive", "write a store's URL as 's3://BUCKET/PREFIX' or 'file:///FOLDER', and put its endpoint and its keys under [store]")
	}
	s := r.StoreSettings()
	r.need(!s.OnlyCopy || strings.HasPrefix(r.Archive, "s3://"), "store.only_copy", "only_copy needs an archive that is an s3:// URL")
	r.need(!s.MetadataService || s.CredentialsFile == "", "store.metadata_service", "give either metadata_service or credentials_file")
}

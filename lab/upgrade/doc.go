// Package upgrade tests that what earlier releases stored opens whole.
//
// Each file in testdata is a small network that a release filled and that was then killed, with escrows held,
// and a record of what that release answered. The keys in it are good for nothing else. To add one:
//
//	go test ./lab/upgrade -run TestWriteAFixture -program OLD/relay -archives -name COMMIT -port FREE_PORT_BELOW_2048
//
// The last release's own program is also run, and upgraded. It is built from the repository's history, unless $RELAY_EARLIER names it.
package upgrade

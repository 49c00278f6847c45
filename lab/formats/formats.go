// Package formats pins all that relay signs, sends or stores. Its tests generate
// protocol/relay.proto and protocol/vectors.txt from the code, and fail if the committed files differ.
//
//	go test ./lab/formats -update         # Records a change that breaks nobody.
//	go test ./lab/formats -update -break  # Records any change. Use it only before a first release.
package formats

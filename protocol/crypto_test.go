package protocol

import (
	"runtime"
	"testing"
)

func TestThreadsChangeNoCheck(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	key, checks := testKey(1), make([]Check, 101)
	for i := range checks {
		hash := Hash{byte(i)}
		checks[i] = Check{key.Public(), hash, key.Sign(hash)}
		if i%11 == 0 {
			checks[i].Hash[1]++
		}
	}
	valid := VerifyEach(checks)
	for i := range checks {
		if valid[i] != (i%11 != 0) {
			t.Errorf("check %d came out %v", i, valid[i])
		}
	}
}

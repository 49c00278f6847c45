package cli

import (
	"os"
	"runtime"
	"strings"

	gogo "github.com/cosmos/gogoproto/proto"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// travelLight drops what every process would otherwise carry for nothing. A machine may have hundreds.
func travelLight() {
	// The heap profile touches another page of a 1.4 MB table at each new call stack, for hours. So it is off.
	// It shows what holds a node's memory: to look for a leak, start that node with GODEBUG=memprofilerate=524288. See journal/history.md.
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = 0
	}
	// CometBFT's messages register a megabyte of descriptions, which only gRPC's reflection reads.
	if files, ok := gogo.GogoResolver.(*protoregistry.Files); ok {
		*files = protoregistry.Files{}
	}
}

// dropOtherCommands frees a tenth of a quiet node's heap, which their flags would hold.
func dropOtherCommands(running *cobra.Command) {
	root := running.Root()
	root.ResetCommands()
	root.AddCommand(running)
}

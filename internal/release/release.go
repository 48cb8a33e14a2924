// Package release says which build of the software this is. The protocol has versions of its own: see docs/compatibility.md.
package release

import (
	"runtime/debug"
	"sync"
)

// Number is that of the newest entry in CHANGELOG.md.
const Number = "0.4.0"

// Version returns the number and, if the build knows it, the commit: "0.3.0+3f2a9c1", or "0.3.0+3f2a9c1.modified".
var Version = sync.OnceValue(func() string {
	build, known := debug.ReadBuildInfo()
	if !known {
		return Number
	}
	var commit, modified string
	for _, setting := range build.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = "+" + setting.Value[:min(7, len(setting.Value))]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			modified = ".modified"
		}
	}
	return Number + commit + modified
})

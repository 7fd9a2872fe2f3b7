//go:build long

package oncall_test

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const demoPassed = "The right link was named"

var commentedOption = regexp.MustCompile(`(?m)^#(\w)`)

// These compile, so they end before the tests that check promised times begin, and no demo runs beside a compiler.
func TestInstallsAndRunsTheDemo(t *testing.T) {
	packaged, cloned := installPackage(newRig(t)), installClone(newRig(t))
	for name, installed := range map[string]string{"package": packaged, "clone": cloned} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.expect("the demo", r.run(installed, "demo"), demoPassed)
		})
	}
}

func installPackage(r *rig) (installed string) {
	r.run(filepath.Join(repository, "packaging/build"), "dist")
	root := r.path("root")
	r.run("mkdir", "-p", root+"/var/lib/dpkg")
	dpkg := []string{"--root", root, "--log", r.path("dpkg.log"), "--force-script-chrootless", "--force-not-root"}
	r.run("dpkg", append(dpkg, "--install", must(filepath.Glob(r.path("dist/*.deb")))[0])...)

	installed = root + "/usr/bin/hopscope"
	binary := must(elf.Open(installed))
	defer binary.Close()
	if slices.ContainsFunc(binary.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		r.Error("the binary is not static")
	}
	r.expect("the version", r.run(installed, "--version"), "hopscope 0.")
	r.expect("the changelog", r.run("cat", root+"/usr/share/doc/hopscope/CHANGELOG.md"), "Upgrading")
	for _, role := range []string{"server", "agent"} {
		unit := "hopscope-" + role + ".service"
		r.write(unit, strings.ReplaceAll(string(must(os.ReadFile(root+"/lib/systemd/system/"+unit))), "/usr/bin/hopscope", installed))
		if complaints := r.run("systemd-analyze", "verify", r.path(unit)); strings.Contains(complaints, unit) {
			r.Error(complaints)
		}
		// With every sample line in use, the file must still hold only real options.
		sample := string(must(os.ReadFile(root + "/etc/hopscope/" + role + ".yaml")))
		r.write(role+".yaml", commentedOption.ReplaceAllString(sample, "$1"))
		r.run(installed, "--config", role+".yaml", "credential", "secret", role+".secret")
	}
	r.expect("the agent's version", r.run(installed+"-agent", "--config", "agent.yaml", "--version"), "hopscope-agent 0.")
	r.Cleanup(func() {
		// The test's context has ended.
		must(exec.Command("dpkg", append(dpkg, "--remove", "hopscope")...).CombinedOutput())
		if _, err := os.Stat(root + "/etc/hopscope/server.yaml"); err != nil {
			r.Errorf("removal took the operator's settings: %v", err)
		}
	})
	return installed
}

func installClone(r *rig) (installed string) {
	r.run("git", "clone", "--quiet", "file://"+repository, "clone")
	r.run("go", "build", "-C", "clone", "-o", r.path("hopscope"), "./cmd/hopscope")
	if err := os.RemoveAll(r.path("clone")); err != nil {
		r.Fatal(err)
	}
	return r.path("hopscope")
}

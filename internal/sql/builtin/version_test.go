package builtin

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/sql/types"
)

var record = flag.Bool("record", false, "record the digests of results, once exprversion.Revision has been raised")

// results has the revision, and a digest of what each immutable overload returns. previousResults is the
// previous release's copy of it.
const results, previousResults = "testdata/results.txt", "testdata/results_previous.txt"

// digestOfResults calls an overload with arguments that depend only on its signature.
func digestOfResults(f *Func, signature string, by exprversion.Rules) string {
	const calls = 40
	seed := fnv.New64()
	seed.Write([]byte(signature))
	g := generator{rand.New(rand.NewPCG(seed.Sum64(), 0))}
	env := testEnv()
	env.Rules = by
	digest := sha256.New()
	for range calls {
		if question := g.call(f, false); question != "" {
			fmt.Fprintln(digest, ourAnswer(env, question))
		}
	}
	return fmt.Sprintf("%.4x", digest.Sum(nil))
}

func hasSamples(f *Func) bool {
	return !slices.ContainsFunc(f.Args, func(t *types.Type) bool {
		return t.Category != types.CategoryPseudo && samples[cmp.Or(t.Elem, t).Name] == nil
	})
}

func digestsOfResults(by exprversion.Rules) map[string]string {
	now := map[string]string{"revision": fmt.Sprint(by.Version().Revision)}
	for name, overloads := range declared {
		for _, f := range overloads {
			if f.Volatility == Immutable && f.Aggregate == nil && !DependsOnMachine(name) && hasSamples(f) {
				signature := fmt.Sprint(name, f.Args)
				now[signature] = digestOfResults(f, signature, by)
			}
		}
	}
	return now
}

func TestTheFormerRulesGiveThePreviousRevisionsResults(t *testing.T) {
	now := digestsOfResults(exprversion.Former)
	for _, was := range load(t, previousResults) {
		if now[was.question] != was.answer {
			t.Errorf("%s must give the previous release's results if env.Rules is exprversion.Former", was.question)
		}
	}
}

func TestResultsChangeOnlyWithTheRevision(t *testing.T) {
	now := digestsOfResults(exprversion.Latest)
	recorded := load(t, results)
	isRaised := !slices.Contains(recorded, exchange{"revision", now["revision"]})
	for _, was := range recorded {
		if now[was.question] != was.answer && !(isRaised && *record) {
			t.Errorf("%s has changed, and indexes may hold its old results. "+
				"Raise exprversion.Revision, and run this test with -record.", was.question)
		}
	}
	if !*record || t.Failed() {
		return
	}
	var text strings.Builder
	for _, signature := range slices.Sorted(maps.Keys(now)) {
		fmt.Fprintf(&text, "%s\t%s\n", signature, now[signature])
	}
	if err := os.WriteFile(results, []byte(text.String()), 0o644); err != nil {
		t.Fatal(err)
	}
}

// On arm64 Go rounds x*y + z once, and on amd64 twice, unless the product is converted.
func TestNoProductIsFusedWithASum(t *testing.T) {
	slowtest.Skip(t)
	const withoutC = "package builtin\nvar libm map[string]func(float64) float64\n" +
		"var libmPow, libmAtan2 func(x, y float64) float64\n"
	dir := t.TempDir()
	stub := filepath.Join(dir, "libm.go")
	overlay := filepath.Join(dir, "overlay.json")
	replacement := fmt.Appendf(nil, `{"Replace": {%q: %q}}`, must(filepath.Abs("libm.go")), stub)
	for path, text := range map[string][]byte{stub: []byte(withoutC), overlay: replacement} {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	build := exec.Command("go", "build", "-overlay", overlay, "-gcflags=-S", "./...", "../types/...", "../partition/...")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	if err != nil || !strings.Contains(string(assembly), "FMULD") {
		t.Fatalf("%v: %.2000s", err, assembly)
	}
	for _, fused := range regexp.MustCompile(`\S+\tFN?M(ADD|SUB)[DS]`).FindAll(assembly, -1) {
		t.Errorf("%s: write float64(x*y), or nodes on two kinds of processor will get different results", fused)
	}
}

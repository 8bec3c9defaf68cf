package builtin

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// ofTheMachine are the functions and operators whose last digit can depend on the C library and on the processor.
var ofTheMachine = strings.Fields(`exp ln log log10 pow power ^ cbrt ||/ sin cos tan cot asin acos atan atan2
	sind cosd tand cotd asind acosd atand atan2d sinh cosh tanh asinh acosh atanh`)

// DependsOnMachine reports whether two nodes of one build may get different results from a function or an operator.
func DependsOnMachine(name string) bool { return slices.Contains(ofTheMachine, name) }

// MachineDigest tells machines apart on which those results differ. It is of a sample, and so is no proof.
var MachineDigest = sync.OnceValue(func() string {
	// The variants of glibc's exp for processors with and without fused multiply-add differ for one argument in 2,000.
	const samples = 1 << 14
	functions := []func(float64) float64{
		math.Log, math.Log1p, math.Log10, // which choose the scale of a numeric result
		func(x float64) float64 { return libmPow(x, 1.7) },
		func(x float64) float64 { return libmAtan2(x, 0.7) },
	}
	for _, name := range slices.Sorted(maps.Keys(libm)) {
		functions = append(functions, libm[name])
	}
	random := rand.NewPCG(1, 2)
	digest := sha256.New()
	var text []byte
	for i := range samples {
		x := math.Ldexp(float64(random.Uint64()>>11), i%8-55) // below 1/4, and so on up to below 32
		text = text[:0]
		for _, f := range functions {
			if y := f(x); !math.IsNaN(y) { // whose sign means nothing
				text = binary.LittleEndian.AppendUint64(text, math.Float64bits(y))
			}
		}
		digest.Write(text)
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
})

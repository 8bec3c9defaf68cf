package builtin

import (
	"math"

	"regionfast/internal/sql/sqlerr"
)

// Trigonometry in degrees gives exact answers where there are any: sind(30) is 0.5, and tand(45) is 1. To that end an
// angle is brought into the first quadrant, and each result is scaled by the C library's own value at such a point.

func init() {
	// An infinite angle, or a sine beyond 1, comes out as NaN.
	inDegrees := func(name string, f func(float64) float64) {
		try1(name, float8, float8, func(x float64) (float64, error) {
			y := f(x)
			if math.IsNaN(y) && !math.IsNaN(x) {
				return 0, sqlerr.New(sqlerr.NumericValueOutOfRange, "input is out of range")
			}
			return y, nil
		})
	}
	inDegrees("sind", func(x float64) float64 {
		angle, sineSign, _ := firstQuadrant(x)
		return sineSign * sineOfDegrees(angle)
	})
	inDegrees("cosd", func(x float64) float64 {
		angle, _, cosineSign := firstQuadrant(x)
		return cosineSign * cosineOfDegrees(angle)
	})
	inDegrees("tand", func(x float64) float64 { return ratioOfDegrees(x, sineOfDegrees, cosineOfDegrees) })
	inDegrees("cotd", func(x float64) float64 { return ratioOfDegrees(x, cosineOfDegrees, sineOfDegrees) })
	inDegrees("asind", func(x float64) float64 {
		if x < 0 {
			return -arcsineInDegrees(-x)
		}
		return arcsineInDegrees(x)
	})
	inDegrees("acosd", func(x float64) float64 {
		if x > 0.5 {
			return scaledArc("acos", x, 60)
		} else if x < 0 {
			return 90 + arcsineInDegrees(-x)
		}
		return 90 - arcsineInDegrees(x)
	})
	inDegrees("atand", func(x float64) float64 { return libm["atan"](x) / libm["atan"](1) * 45 })
	pure2("atan2d", float8, float8, float8, func(y, x float64) float64 { return libmAtan2(y, x) / libm["atan"](1) * 45 })
}

// firstQuadrant returns the angle from 0 to 90 whose sine and cosine, with the given signs, are those of x.
func firstQuadrant(x float64) (angle, sineSign, cosineSign float64) {
	angle = math.Mod(x, 360)
	sineSign = 1
	cosineSign = 1
	if angle < 0 {
		angle = -angle
		sineSign = -sineSign
	}
	if angle > 180 {
		angle = 360 - angle
		sineSign = -sineSign
	}
	if angle > 90 {
		angle = 180 - angle
		cosineSign = -1
	}
	return angle, sineSign, cosineSign
}

func toRadians(degrees float64) float64 { return degrees * (math.Pi / 180) }

// sineOfDegrees takes an angle of the first quadrant, or NaN.
func sineOfDegrees(angle float64) float64 {
	if angle > 30 {
		return cosineOfDegrees(90 - angle)
	}
	sin := libm["sin"]
	return sin(toRadians(angle)) / sin(toRadians(30)) / 2
}

// cosineOfDegrees takes an angle of the first quadrant, or NaN.
func cosineOfDegrees(angle float64) float64 {
	if angle > 60 {
		return sineOfDegrees(90 - angle)
	}
	cos := libm["cos"]
	return 1 - float64((1-cos(toRadians(angle)))/(1-cos(toRadians(60)))/2)
}

// ratioOfDegrees is the tangent or the cotangent.
func ratioOfDegrees(x float64, above, below func(float64) float64) float64 {
	angle, sineSign, cosineSign := firstQuadrant(x)
	ratio := above(angle) / below(angle) / (above(45) / below(45))
	if ratio == 0 { // without a sign
		return 0
	}
	return sineSign * cosineSign * ratio
}

// arcsineInDegrees takes a sine that is not negative.
func arcsineInDegrees(x float64) float64 {
	if x > 0.5 {
		return 90 - scaledArc("acos", x, 60)
	}
	return scaledArc("asin", x, 30)
}

// scaledArc returns asin or acos in degrees, given what that function of 0.5 must be.
func scaledArc(function string, x, atHalf float64) float64 {
	return float64(libm[function](x) / libm[function](0.5) * atHalf) // the conversion prevents a fused multiply-add
}

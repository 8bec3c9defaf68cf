# A power with an infinite operand depends on all the digits of the other.
SELECT power(1.00000000000000000001, 'Infinity') AS above, power(0.99999999999999999999, 'Infinity') AS below
	above:numeric | below:numeric
	Infinity | 0
	SELECT 1
SELECT power(1.00000000000000000001, '-Infinity') AS above, power(-1.000, 'Infinity') AS one, power(0.0, 'Infinity') AS zero
	above:numeric | one:numeric | zero:numeric
	0 | 1 | 0
	SELECT 1
SELECT power('-Infinity', 9007199254740993::numeric) AS odd, power('-Infinity', 9007199254740994::numeric) AS even
	odd:numeric | even:numeric
	-Infinity | Infinity
	SELECT 1
SELECT power('-Infinity', 3.0) AS odd, power('-Infinity', 1e1) AS even, power('-Infinity', -3.0) AS negative
	odd:numeric | even:numeric | negative:numeric
	-Infinity | Infinity | 0
	SELECT 1
SELECT power('Infinity', 1e-400) AS tiny, power('Infinity', 0.0) AS zero, power('NaN', 1e-400) AS nan
	tiny:numeric | zero:numeric | nan:numeric
	Infinity | 1 | NaN
	SELECT 1
SELECT power(1.00000000000000000001, 'NaN') AS above, power(1.0, 'NaN') AS one, power('NaN', 0.0) AS zero
	above:numeric | one:numeric | zero:numeric
	NaN | 1 | 1
	SELECT 1

TABLES t(n, i, j, b, d, e, m, w, r) AS (VALUES
    (1, 7, 2, BIGINT '9000000000', 2.5e0, 2e0, 2.55, CAST(3 AS DECIMAL(38, 0)), REAL '1.1'),
    (2, -7, 2, -1, -2.5e0, -0.5e0, -2.50, -7, REAL '-2.5'),
    (3, 2147483647, 2, 9223372036854775807, 1e308, 10e0, 999.99, DECIMAL '99999999999999999999999999999999999999', REAL '1e30'),
    (4, -2147483648, -1, -9223372036854775808, -0e0, 0e0, 0.00, 0, REAL '0'),
    (5, 5, 0, 0, nan(), nan(), 0.05, 2, REAL '0.5'),
    (6, NULL, 3, NULL, NULL, 1e0, NULL, 1, NULL),
    (7, 0, NULL, 64, infinity(), NULL, -0.45, NULL, REAL '16777216'),
    (8, 15, 33, 3, 1e0, nan(), 1.00, 12345678901234567, REAL '3'),
    (9, -15, 64, 25, 0.49999999999999994e0, -infinity(), 14.99, -1, REAL '-0.1'))
i + j
i - j
i * j
i / abs(j)
i % j
mod(i, nullif(j, 0))
-i
+i
b + i
b * 2
b / j
b % j
-b
CAST(j AS TINYINT) * CAST(j AS TINYINT)
CAST(j AS SMALLINT) + CAST(j AS TINYINT)
2000000000 + 2000000000 + j
-2147483648 - j
1 + 2 * 3 - -j % 2
d + e
d - e
d * e
d / e
d % e
-d
d * 0
d * 1 + 0
d / d
d + i
b / 1e3
d * m
d * w
r + r
r * i
r / 3
r * m
r + d
m + m
m - i
m * m
m / 3
m / j
i / m
m % 0.7
m / 0.007
-m
2 / 3.0 + j
w + w
w * 2
w / 2
w / m
w % 5
w - m
b * 1.5
i + NULL
.5 + 1. + 00.10 + j
i = j
i <> j
i != j
i < j
i <= b
i > m
m >= w % 1000
m = 1
d = e
d <> e
d < e
d <= e
d > e
d >= e
d > 1
d >= 1
d < 1
d <= 1
d = 0
d <> 0
1 < d
NOT d > 1
d + 1 > 1
d > nan()
r = 1.1
r > d
d IS DISTINCT FROM e
i IS NOT DISTINCT FROM NULL
i IS DISTINCT FROM j AND j > 0
d IS NULL
i IS NOT NULL
i BETWEEN j AND 10
i NOT BETWEEN -7 AND j
d BETWEEN 0 AND 3
i IN (7, -7)
i IN (7, NULL)
i NOT IN (7, j)
i NOT IN (7, NULL)
m IN (1, 2.55)
d IN (0, 1, nan())
(i, j) IN ((7, 2), (0, 1))
(i, j) = (0, 2)
i > 0 AND j > 0
i > 0 OR j > 2
j <> 0 AND 10 / j > 1
j = 0 OR 10 / j > 1
NULL AND i > 0
CASE WHEN i > 0 THEN 1 WHEN j > 0 THEN 2.5 END
CASE j WHEN 2 THEN 'two' WHEN NULL THEN 'null' ELSE 'other' END
CASE d WHEN e THEN 1 ELSE 0 END
CASE WHEN j = 0 THEN 0 ELSE 10 / j END
CASE WHEN n > 99 THEN 1 / 0 ELSE 1 END
if(i > 0, m)
if(i > 0, i, d)
coalesce(i, b, 1)
coalesce(m, j, 0)
coalesce(NULL, d, 7)
coalesce(n, 1 / (n - n))
nullif(i, 7)
nullif(i, 7.0)
nullif(d, e)
greatest(i, j)
least(i, j, b)
greatest(d, e)
least(d, e)
greatest(m, j)
abs(i)
abs(b)
abs(d)
abs(m)
abs(r)
sign(i)
sign(d)
sign(m)
floor(i)
floor(d)
floor(m)
floor(w)
ceil(d)
ceiling(m)
ceil(r)
truncate(d)
truncate(m)
round(i)
round(d)
round(m)
round(r)
round(w)
round(m, 1)
round(m, -1)
round(m, 5)
round(d, 1)
round(d / 7, 3)
round(d * 10, -1)
round(j * 5, -1)
power(10, j) -- near
power(d, e) -- near
pow(m, 2) -- near
power(10, 18 + n - n)
sqrt(d)
sqrt(i)
cbrt(d) -- near
exp(e) -- near
ln(d) -- near
log2(b) -- near
log10(d) -- near
log(2, d) -- near
pi() + e()
is_nan(d)
is_finite(d)
is_infinite(e)
bitwise_and(i, j)
bitwise_or(i, b)
bitwise_xor(i, 255)
bitwise_not(i)
bitwise_left_shift(i, abs(j))
bitwise_left_shift(b, abs(j))
bitwise_right_shift(i, abs(j))
bitwise_right_shift(b, abs(j))
bitwise_right_shift_arithmetic(b, abs(j))
bit_count(i, 32)
bit_count(j, j + 2)
format('%d, %,d, %05d, %4s%%', i, b, j, j)
format('$%,.0f %.1f %f', d, e, m)
format('%,012.3f|%8.1f|%.1f', d * 1234.5678, m, w)
format('%s %3s %s', i > 0, CAST(j AS VARCHAR), 'é')
to_base(b, 16)
to_base(i, j)
from_base(to_base(i, 36), 36)
from_base('fF', j)
i + 'a' -- invalid
i = '7' -- invalid
i AND true -- invalid
coalesce(i, 'a') -- invalid
-- Whole columns are computed at once, unless one row needs more. Each table has other such rows.
TABLES t(n, a, b, m, w, x) AS (SELECT n, CAST(a AS BIGINT), CAST(b AS INT), CAST(m AS DECIMAL(9, 2)), CAST(w AS DECIMAL(38, 4)), x
    FROM (VALUES (1, 7, 2, 1.25, 10.0001, 0.5e0), (2, -7, 2, -0.05, -3.5, -0e0), (3, 5, -2, 0.01, 0.0003, 0e0), (4, NULL, 0, NULL, 0, 2e0),
    (5, 0, NULL, 0, NULL, NULL), (6, 1, 8, -1, 0.0002, -2.5e0)) v(n, a, b, m, w, x))
a / b + a % b
a * b - b
m / b
b / m
w / m
w % m
w * m - a
w + m + b
CAST(w AS DOUBLE) / (x + b)
CAST(m AS DOUBLE) % x
CAST(a AS SMALLINT) * TRY_CAST(b AS TINYINT)
TRY_CAST(a AS DECIMAL(4, 1))
CAST(m AS DECIMAL(9, 4))
CAST(m AS DECIMAL(9, 1))
greatest(a, b, 3)
least(m, w)
greatest(x, 0e0)
least(floor(x), b / a)
TABLES t(n, a, b, m, w, x) AS (SELECT n, CAST(a AS BIGINT), CAST(b AS INT), CAST(m AS DECIMAL(9, 2)), CAST(w AS DECIMAL(38, 4)), x
    FROM (VALUES (1, 7, 2, 1.25, 10.0001, 0.5e0), (2, -7, 2, -0.05, -3.5, -0e0), (3, 5, -2, 0.01, 0.0003, 0e0), (4, NULL, 0, NULL, 0, 2e0),
    (5, 0, NULL, 0, NULL, NULL), (6, 1, 0, 0, 1, 1e0), (7, 0, 300, 9999999.99, 1, 3e0)) v(n, a, b, m, w, x))
a / b + a % b
a * b - b
m / b
b / m
w / m
w % m
w * m - a
w + m + b
CAST(w AS DOUBLE) / (x + b)
CAST(m AS DOUBLE) % x
CAST(a AS SMALLINT) * TRY_CAST(b AS TINYINT)
TRY_CAST(a AS DECIMAL(4, 1))
CAST(m AS DECIMAL(9, 4))
CAST(m AS DECIMAL(9, 1))
greatest(a, b, 3)
least(m, w)
greatest(x, 0e0)
least(floor(x), b / a)
TABLES t(n, a, b, m, w, x) AS (SELECT n, CAST(a AS BIGINT), CAST(b AS INT), CAST(m AS DECIMAL(9, 2)), CAST(w AS DECIMAL(38, 4)), x
    FROM (VALUES (1, 7, 2, 1.25, 10.0001, 0.5e0), (2, -7, 2, -0.05, -3.5, -0e0), (3, 5, -2, 0.01, 0.0003, 0e0), (4, NULL, 0, NULL, 0, 2e0),
    (5, 0, NULL, 0, NULL, NULL), (6, -9223372036854775807 - 1, -1, 0.03, DECIMAL '9999999999999999999999999999999999.9999', nan()),
    (7, 9223372036854775807, 2, -7, 900719925474.0993, infinity())) v(n, a, b, m, w, x))
a / b + a % b
a * b - b
m / b
b / m
w / m
w % m
w * m - a
w + m + b
CAST(w AS DOUBLE) / (x + b)
CAST(m AS DOUBLE) % x
CAST(a AS SMALLINT) * TRY_CAST(b AS TINYINT)
TRY_CAST(a AS DECIMAL(4, 1))
CAST(m AS DECIMAL(9, 4))
CAST(m AS DECIMAL(9, 1))
greatest(a, b, 3)
least(m, w)
greatest(x, 0e0)
least(floor(x), b / a)

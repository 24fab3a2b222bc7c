TABLES t(n, d, e, s, u, z, i) AS (VALUES
    (1, DATE '2019-12-01', DATE '2020-01-01', TIMESTAMP '2020-05-05 10:07:00', TIMESTAMP '2020-05-03 23:59:59.999500', TIMESTAMP '2024-02-29 12:00:00.123 UTC', 1),
    (2, DATE '2020-01-31', DATE '2020-02-29', TIMESTAMP '2021-01-03 00:00:00', TIMESTAMP '1969-12-31 23:59:59.499999', TIMESTAMP '1970-01-01 00:00:00 UTC', -13),
    (3, DATE '2020-02-29', DATE '2021-02-28', TIMESTAMP '1969-07-20 20:17:40', TIMESTAMP '2020-12-31 12:00:00.000400', TIMESTAMP '2021-03-31 00:00:00.500 UTC', 0),
    (4, NULL, DATE '1600-03-01', NULL, NULL, NULL, 600),
    (5, DATE '2020-03-01', DATE '2024-02-29', TIMESTAMP '9999-01-31 01:02:03', TIMESTAMP '2020-02-29 00:00:00.000000', TIMESTAMP '2020-02-29 00:00:00 UTC', NULL),
    (6, DATE '2021-03-01', DATE '2020-02-29', TIMESTAMP '2024-12-30 12:30:00', TIMESTAMP '2024-11-30 12:30:00.000001', TIMESTAMP '2019-12-30 23:00:00 UTC', 25))
d < e
d = s
s > u
z >= DATE '2020-02-29'
z = u
s BETWEEN DATE '2020-01-01' AND TIMESTAMP '2021-01-03 00:00'
coalesce(d, s)
coalesce(s, z)
greatest(d, u)
d + INTERVAL '1' MONTH
d - INTERVAL '1' YEAR
INTERVAL '2' DAY + d
d + INTERVAL '1' HOUR
d + i * INTERVAL '1' DAY
s + INTERVAL '90' MINUTE
s - INTERVAL '-1' MONTH
u + INTERVAL '1' SECOND - INTERVAL '1' DAY
z - INTERVAL '7' DAY * i
z + (INTERVAL '1' DAY - INTERVAL '1' HOUR)
z + -INTERVAL '1' MONTH
e - d > INTERVAL '30' DAY
s + (u - s)
z - s < INTERVAL '1' HOUR
ARRAY[day(e - d), extract(DAY FROM u - s), hour(u - s), minute(u - s), second(u - s), millisecond(u - s)]
ARRAY[year(i * INTERVAL '1' MONTH), extract(MONTH FROM i * INTERVAL '1' MONTH)]
date(s)
date(z)
date(u)
date('2020-1-2')
CAST(d AS TIMESTAMP)
CAST(d AS TIMESTAMP WITH TIME ZONE)
CAST(u AS TIMESTAMP)
CAST(u AS TIMESTAMP(0))
CAST(z AS TIMESTAMP(0))
CAST(s AS TIMESTAMP(6) WITH TIME ZONE)
CAST(d AS VARCHAR)
CAST(s AS VARCHAR)
CAST(u AS VARCHAR)
CAST(z AS VARCHAR)
s AT TIME ZONE 'UTC'
date_trunc('year', d)
date_trunc('quarter', s)
date_trunc('MONTH', z)
date_trunc('week', d)
date_trunc('week', u)
date_trunc('day', u)
date_trunc('hour', s)
date_trunc('minute', z)
date_trunc('second', u)
date_trunc('millisecond', u)
date_add('day', i, d)
date_add('month', i, e)
date_add('year', -1, z)
date_add('quarter', i, u)
date_add('week', i, z)
date_add('hour', i, s)
date_add('millisecond', 600, s)
date_diff('year', d, e)
date_diff('year', e, z)
date_diff('quarter', d, e)
date_diff('month', d, e)
date_diff('month', s, u)
date_diff('week', d, e)
date_diff('day', d, s)
date_diff('hour', s, z)
date_diff('second', u, s)
date_diff('millisecond', s, u)
ARRAY[year(d), quarter(d), month(d), week(d), day(d), day_of_week(d), day_of_year(d), year_of_week(d)]
ARRAY[yow(s), week_of_year(s), dow(s), doy(s), day_of_month(s), hour(s), minute(s), second(s)]
ARRAY[hour(d), second(u), millisecond(u), millisecond(z)]
ARRAY[extract(YEAR FROM z), extract(DOW FROM s), extract(WEEK FROM s), extract(DAY_OF_YEAR FROM d), extract(SECOND FROM u)]
last_day_of_month(d)
last_day_of_month(z)
to_unixtime(s)
to_unixtime(u)
to_unixtime(z)
to_unixtime(d)
to_unixtime(u AT TIME ZONE 'UTC')
from_unixtime(i)
from_unixtime(i / 16e0)
from_unixtime(1700000000.0005 + i)
date_format(s, '%Y-%m-%d %H:%i:%s, %M %b %W %a %j %%')
date_format(u, '%y %c %e %k %h %I %l %p %S %f %T')
date_format(z, '%x-%v')
date_format(d, '%Y%m%d')
sequence(d, d + INTERVAL '2' DAY)
sequence(d, e, INTERVAL '7' MONTH)
sequence(s, s - INTERVAL '1' DAY, INTERVAL '-11' HOUR)
sequence(d, d + INTERVAL '2' DAY, INTERVAL '1' HOUR)
sequence(3, i % 5)
sequence(0, i, 200)
cardinality(sequence(1, 9999 + n))
transform(sequence(0, 1600, 13), x -> date_diff('year', d, date_add('day', x, e)))
transform(sequence(-70, 70), x -> date_diff('month', d, date_add('day', x, d)))
d = '2020-01-31' -- invalid
d + 1 -- invalid
TABLES t(n, s) AS (VALUES (1, '2020-01-02'), (2, ' 2020-1-2 '), (3, '2020-01-02 03:04'), (4, '2020-01-02 03:04:05.6789'), (5, '2020-01-02T03:04:05'),
    (6, '2020-02-30'), (7, '20200102'), (8, ''), (9, NULL), (10, '2020-01-02 23:59:59.9999999 UTC'), (11, '2020-01-02 24:00:00'), (12, '2020-01-02 03:04:05Z'),
    (13, '2020-01-02 03:04:05 +00:00'), (14, '2020-01-02 03'), (15, '01/02/2020'))
CAST(s AS DATE)
CAST(s AS TIMESTAMP)
TRY_CAST(s AS TIMESTAMP(6))
CAST(s AS TIMESTAMP WITH TIME ZONE)
CAST('2020-01-02 03:04:05 +02:00' AS TIMESTAMP)
from_iso8601_timestamp('2020-01-02T03:04:05.6789Z')
from_iso8601_timestamp('2020-01-02')
from_iso8601_date('2020-01-02')

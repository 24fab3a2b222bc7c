TABLES t AS (SELECT n, a, b, i, s, m, CAST(r AS ROW(k INT, v VARCHAR)) AS r FROM (VALUES
    (1, ARRAY[4, 5, 4], ARRAY[5, 9], 1, ARRAY['b', 'a'], MAP(ARRAY['x', 'y'], ARRAY[1, NULL]), ROW(1, 'p')),
    (2, ARRAY[4, NULL], ARRAY[4, NULL], 2, ARRAY['a', NULL], MAP(ARRAY['z'], ARRAY[3]), ROW(NULL, 'q')),
    (3, ARRAY[], ARRAY[1], -1, ARRAY[], MAP(), NULL),
    (4, NULL, ARRAY[], 0, NULL, NULL, ROW(2, NULL)),
    (5, ARRAY[3, 1, 2], ARRAY[2, 7, 1, 3], 7, ARRAY[''], MAP(ARRAY['x'], ARRAY[0]), ROW(1, 'p')),
    (6, ARRAY[0], ARRAY[0], NULL, ARRAY['é', 'z'], MAP(ARRAY['y'], ARRAY[-1]), ROW(3, '')),
    (7, ARRAY[1, 2, 3], NULL, -2, ARRAY['1'], MAP(), ROW(0, 'p'))) v(n, a, b, i, s, m, r))
ARRAY[i, 2.5, NULL]
ARRAY[a, b]
a[i]
a[1] + t.b[1]
element_at(a, i)
cardinality(a)
cardinality(ARRAY[a])
a = b
a <> b
a IS DISTINCT FROM b
a IN (ARRAY[0], ARRAY[4, 1])
ARRAY[n, 2] < ARRAY[3]
a || b
a || i
i || a
a || 1 + 2
concat(a, b, ARRAY[BIGINT '1'])
contains(a, 4)
contains(a, i)
array_position(a, 4)
array_position(a, i)
array_remove(a, 4)
array_distinct(a || b)
array_union(a, b)
array_intersect(a, b)
array_intersect(b, a)
array_except(a, b)
arrays_overlap(a, b)
arrays_overlap(a, ARRAY[8])
array_sort(a)
array_sort(s)
array_sort(ARRAY[nan(), i, -1e0])
array_max(a)
array_min(s)
array_max(ARRAY[nan(), n])
array_join(a, ',')
array_join(s, '', '?')
array_join(ARRAY[n * 1e0], ',')
slice(a, i, 2)
slice(a, 2, i)
reverse(a)
flatten(ARRAY[a, b])
repeat(i, 2)
zip(a, s)
coalesce(a, b)
CASE WHEN i > 0 THEN a ELSE ARRAY[1.5] END
transform(a, x -> x * 2 + i)
transform(a, x -> 12 / x)
transform(a, x -> TRY(12 / x))
transform(a, x -> transform(b, y -> x * y + n))
transform(a, i -> filter(b, y -> y > i))
transform(s, x -> coalesce(upper(x), 'none'))
filter(a, x -> x > i)
any_match(a, x -> x > 4)
all_match(a, x -> x > 0)
none_match(a, x -> x = 5)
reduce(a, 0, (sum, x) -> sum + x, sum -> sum)
reduce(a, BIGINT '1', (p, x) -> p * coalesce(x, 1), p -> p / 2e0)
reduce(s, CAST(NULL AS VARCHAR), (p, x) -> coalesce(p || x, x), p -> p)
zip_with(a, b, (x, y) -> coalesce(x, 0) + y)
m['x']
element_at(m, 'x')
cardinality(m)
map_keys(m)
map_values(m)
map_entries(m)
map(s, s)
map(a, b)
map_concat(m, MAP(ARRAY['x', 'w'], ARRAY[7, 8]))
map_keys(map_concat(m, MAP(ARRAY['x', 'w'], ARRAY[7, 8])))
map_from_entries(ARRAY[('a', i), (r.v, 2)])
map_filter(m, (k, v) -> v > 0)
transform_values(m, (k, v) -> k || CAST(v + n AS VARCHAR))
transform_keys(m, (k, v) -> v)
r.k
t.r.v
r[2]
ROW(i, a)
ROW(i, a)[2][1]
ARRAY[r][1].v
r = ROW(1, 'p')
r IS NULL
coalesce(r, ROW(9, 'z'))
transform(ARRAY[r], x -> x.k)
a + 1 -- invalid
r.w -- invalid

#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace harborline::check {

// A sorted table that the codec can store.
template <class Key, class Value>
using Table = std::vector<std::pair<Key, Value>>;

template <class Key, class Value>
const Value* find_in(const Table<Key, Value>& table, Key key) {
  const auto row = std::ranges::lower_bound(table, key, {}, &std::pair<Key, Value>::first);
  return row != table.end() && row->first == key ? &row->second : nullptr;
}

template <class Map>
auto table_of(const Map& map) {
  using Row = std::pair<typename Map::key_type, typename Map::mapped_type>;
  std::vector<Row> table(map.begin(), map.end());
  std::ranges::sort(table, {}, &Row::first);
  return table;
}

}  // namespace harborline::check

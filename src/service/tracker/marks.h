// Picks slots out of a table of tracks with no branch to mispredict.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "tracker/view.h"

namespace harborline::tracker {

// One for each slot: 1 if it passed some test, and otherwise 0. Zeros pad it to a multiple of kMarksAtOnce.
using Marks = std::vector<std::uint8_t>;
inline constexpr std::size_t kMarksAtOnce = 8;

// In rising order.
void list_marked(const Marks& marks, std::vector<Slot>& out);

// Keeps the items that pass the test, in order. It suits a test whose outcome is hard to predict.
template <class Item>
void keep_if(std::vector<Item>& items, auto test) {
  Item* end = items.data();
  for (const Item item : items) {
    *end = item;
    end += test(item);
  }
  items.resize(end - items.data());
}

}  // namespace harborline::tracker

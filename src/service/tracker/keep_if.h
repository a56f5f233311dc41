#pragma once

#include <vector>

namespace harborline::tracker {

// Keeps the items that pass the test, in order. It suits a test whose outcome is hard to predict.
template <class Item>
void keep_if(std::vector<Item>& items, auto test) {
  Item* end = items.data();
  for (const Item& item : items) {
    const int passed = test(item);
    *end = item;
    end += passed;
  }
  items.resize(end - items.data());
}

}  // namespace harborline::tracker

#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace harborline::check {

// The values under the lowest hashed keys. Shards that met the same key keep the same sample of it, so a
// merge can compare them.
class SharedKeySample {
 public:
  static constexpr std::size_t kMaxKeys = 2048;

  // False if the key is held with another value.
  bool add(std::uint64_t hashed_key, std::uint32_t value);
  // Returns the number of keys on which the two differ.
  std::size_t merge(const SharedKeySample& other);

  void fields(auto& io) { io(entries_); }

 private:
  std::vector<std::pair<std::uint64_t, std::uint32_t>> entries_;  // By key.
};

}  // namespace harborline::check

#include "replica/slices.h"

#define XXH_INLINE_ALL
#include <sodium.h>
#include <xxhash.h>

#include <array>

#include "replica/messages.h"

namespace harborline::replica {
namespace {

// Smaller slices send less for each difference, and make a manifest longer.
constexpr std::size_t kUsualSliceBytes = 8 << 10;
// A slice is also a sign of life, so it must cross a narrow link in well under a second.
constexpr std::size_t kMostSliceBytes = 16 << 10;
constexpr std::size_t kDigestBytes = 20;

// It goes by the entry alone, so an entry that comes or goes moves no other cut.
bool begins_slice(const Key& key, const Bytes& value) {
  const std::array<std::uint64_t, 3> words{raw(key.table), key.id, key.part};
  return XXH3_64bits(words.data(), sizeof words) % kUsualSliceBytes < sizeof words + value.size();
}

}  // namespace

Digest digest_of(std::string_view slice) {
  std::array<unsigned char, kDigestBytes> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const unsigned char*>(slice.data()),
                     slice.size(), nullptr, 0);
  return {digest.begin(), digest.end()};
}

SlicedCopy::SlicedCopy(const Copy& copy) : version(copy.version()) {
  std::string run;
  const auto cut = [&] {
    for (std::size_t start = 0; start < run.size(); start += kMostSliceBytes) {
      std::string slice = run.substr(start, kMostSliceBytes);
      order.push_back(digest_of(slice));
      slices.emplace(order.back(), std::move(slice));
    }
    bytes += run.size();
    run.clear();
  };
  for (const auto& [key, value] : copy.state()) {
    if (begins_slice(key, value)) cut();
    pack_change(key, &value, run);
  }
  cut();
}

}  // namespace harborline::replica

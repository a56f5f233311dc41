// What a check of a signature costs, with a thousand keys in turn.
#include <fmt/format.h>

#include <ctime>

#include "base/error.h"
#include "geonet/tabled_key.h"

namespace harborline::geonet {
namespace {

constexpr int kKeys = 1000;

// The best of several passes, so that another program's use of the core doesn't count.
double microseconds_each(const auto& work) {
  std::clock_t best = std::numeric_limits<std::clock_t>::max();
  for (int pass = 0; pass < 7; ++pass) {
    const std::clock_t began = std::clock();
    for (int key = 0; key < kKeys; ++key) invariant(work(key), "each signature is good");
    best = std::min(best, std::clock() - began);
  }
  return 1e6 * static_cast<double>(best) / CLOCKS_PER_SEC / kKeys;
}

void measure(const char* name, Curve curve) {
  std::vector<Key> keys;
  std::vector<Signature> signatures;
  while (keys.size() < kKeys) signatures.push_back(keys.emplace_back(Key::generate(curve)).sign({}, {}));
  const Bytes digest = keys.front().digest_of({}, {});
  std::vector<std::unique_ptr<const TabledKey>> tables(kKeys);
  const double plain_us =
      microseconds_each([&](int key) { return keys[key].verifies(digest, signatures[key]); });
  const double making_us =
      microseconds_each([&](int key) { return (tables[key] = TabledKey::of(keys[key])) != nullptr; });
  const double tabled_us =
      microseconds_each([&](int key) { return tables[key]->verifies(digest, signatures[key]); });
  fmt::print("{}: {:.1f} us in OpenSSL, and {:.1f} us with a table that takes {:.1f} us to make\n", name,
             plain_us, tabled_us, making_us);
}

}  // namespace
}  // namespace harborline::geonet

int main() {
  using namespace harborline::geonet;
  measure("P-256", Curve::kNistP256);
  measure("brainpoolP256r1", Curve::kBrainpoolP256);
}

#include "sight/look_list.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sight/look_list.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harborline::sight::HWY_NAMESPACE {

std::uint64_t near_in(const LookList::Block& block, const LookList::Disc& disc) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<float, 16> tag;
  std::uint64_t near = 0;
  for (std::size_t lane = 0; lane < block.x.size(); lane += hn::Lanes(tag)) {
    const auto x = hn::LoadU(tag, &block.x[lane]) - hn::Set(tag, disc.centre.x);
    const auto y = hn::LoadU(tag, &block.y[lane]) - hn::Set(tag, disc.centre.y);
    const auto radius =
        hn::Set(tag, disc.radius_m) + hn::LoadU(tag, &block.extent_m[lane]) * hn::Set(tag, disc.extents);
    std::uint64_t bits = 0;
    hn::StoreMaskBits(tag, x * x + y * y <= radius * radius, reinterpret_cast<std::uint8_t*>(&bits));
    near |= bits << lane;
  }
  return near;
}

}  // namespace harborline::sight::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::sight {

HWY_EXPORT(near_in);

[[gnu::flatten]] LookList::LookList(Look* first, std::size_t count)
    : looks_(first, count), blocks_((count + kLanes - 1) / kLanes) {
  if (count > 0) blocks_.back() = {};
  for (const Look& look : *this) note(look);
}

void LookList::note(const Look& look) {
  const std::size_t index = index_of(look);
  const Size given = look.reference.size;
  const Size hearsay = look.hearsay.size;
  constexpr Size kLargest = typical_size(ObjectClass::kBus);
  Block& block = blocks_[index / kLanes];
  block.x[index % kLanes] = look.reference.position.x;
  block.y[index % kLanes] = look.reference.position.y;
  block.extent_m[index % kLanes] =
      (std::max(given.length > 0 ? given.length : kLargest.length, hearsay.length) +
       std::max({given.width, hearsay.width, kLargest.width})) /
      2;
  if (claims(look) || lists(look)) claimed_ = std::max(claimed_, index + 1);
}

void LookList::Search::search_on() {
  for (; bits_ == 0 && searched_ * kLanes < among_; ++searched_) {
    const std::size_t beyond = kLanes - std::min(among_ - searched_ * kLanes, kLanes);
    bits_ = HWY_DYNAMIC_DISPATCH(near_in)(looks_->blocks_[searched_], disc_) << beyond >> beyond;
  }
}

}  // namespace harborline::sight
#endif

#pragma once

#include <absl/container/fixed_array.h>

#include <bit>
#include <functional>
#include <iterator>
#include <span>

#include "model/account.h"
#include "sight/look.h"
#include "sight/shadows.h"

namespace harborline::sight {

// An object in a crowd, as it was at the end of the last round.
struct alignas(64) Prop {
  Box likeliest;  // With no axis, it lies along each vehicle's own road.
  bool has_largest = false;
  Look look;
  Box largest;
};

// What many nearer witnesses answer for, and this report says nothing of. It still casts its shadow.
struct Scenery {
  Vec2 position;
  const Prop* prop = nullptr;
};

// A report's looks, with their places in columns, so that a rule about an object's neighbours reads no
// others.
class LookList {
 public:
  static constexpr std::size_t kLanes = 64;
  struct Block {
    std::array<float, kLanes> x, y;
    std::array<float, kLanes> extent_m;  // No box that the others' word gives the object reaches farther.
  };
  struct Disc {
    Vec2 centre;
    float radius_m;
    float extents;  // Of each object, that are added to the radius.
  };
  // The indices of some of the looks, in order.
  class Search {
   public:
    Search(const LookList& looks, Disc disc, std::size_t among) : looks_(&looks), disc_(disc), among_(among) {
      search_on();
    }
    bool is_over() const { return bits_ == 0; }
    std::size_t index() const { return (searched_ - 1) * kLanes + std::countr_zero(bits_); }
    void advance() {
      bits_ &= bits_ - 1;
      if (bits_ == 0) search_on();
    }

   private:
    void search_on();

    const LookList* looks_;
    Disc disc_;
    std::size_t among_;         // The first so many.
    std::size_t searched_ = 0;  // Blocks.
    std::uint64_t bits_ = 0;    // What is left of the last of them.
  };
  // Those looks. It is its own iterator.
  template <class MaybeConstLook>
  struct Found {
    using value_type = Look;
    using difference_type = std::ptrdiff_t;

    Found begin() const { return *this; }
    static std::default_sentinel_t end() { return {}; }
    bool operator==(std::default_sentinel_t /*end*/) const { return search.is_over(); }
    MaybeConstLook& operator*() const { return first[search.index()]; }
    void operator++(int) { ++*this; }
    Found& operator++() {
      search.advance();
      return *this;
    }

    MaybeConstLook* first;
    Search search;
  };
  using Near = Found<Look>;

  LookList() : LookList(nullptr, 0) {}
  LookList(Look* first, std::size_t count);
  LookList(std::ranges::contiguous_range auto& looks)  // NOLINT(google-explicit-constructor)
      : LookList(looks.data(), looks.size()) {}

  std::size_t size() const { return looks_.size(); }
  const Look* data() const { return looks_.data(); }
  Look* data() { return looks_.data(); }
  const Look* begin() const { return data(); }
  Look* begin() { return data(); }
  const Look* end() const { return data() + size(); }
  Look* end() { return data() + size(); }
  const Look& operator[](std::size_t index) const { return looks_[index]; }
  Look& operator[](std::size_t index) { return looks_[index]; }
  bool holds(const Look& look) const { return !std::less{}(&look, begin()) && std::less{}(&look, end()); }
  std::size_t index_of(const Look& look) const { return &look - data(); }

  // Those whose references are within so far of the place.
  Found<const Look> near(Vec2 place, float radius_m) const {
    return {data(), {*this, {place, radius_m, 0}, size()}};
  }
  Near near(Vec2 place, float radius_m) { return {data(), {*this, {place, radius_m, 0}, size()}}; }
  // At least those whose boxes come so near.
  Found<const Look> reaching(Vec2 place, float radius_m, bool claimed_only = false) const {
    return {data(), {*this, {place, radius_m, 1}, claimed_only ? claimed_ : size()}};
  }
  Near reaching(Vec2 place, float radius_m, bool claimed_only = false) {
    return {data(), {*this, {place, radius_m, 1}, claimed_only ? claimed_ : size()}};
  }
  // At least those that have a claim.
  std::span<const Look> claimed() const { return looks_.first(claimed_); }
  std::span<Look> claimed() { return looks_.first(claimed_); }
  // Of all of the object's witnesses, at the end of the last round.
  std::span<const Account> accounts_of(const Look& look) const {
    return accounts.of(look.slot, look.generation);
  }
  // The look's reference has changed, or it has gained a claim.
  void note(const Look& look);

  std::span<const Scenery> scenery;
  AccountTable accounts;

 private:
  std::span<Look> looks_;
  absl::FixedArray<Block, 10> blocks_;
  std::size_t claimed_ = 0;
};

}  // namespace harborline::sight

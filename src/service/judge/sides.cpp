#include "judge/sides.h"

#include "base/contains.h"
#include "judge/parameters.h"
#include "sight/likeness.h"

namespace harborline::judge {
namespace {

// How far a figure is from the reference in the field that the lie is about, if it gives that field.
std::optional<float> departure(Lie lie, const Figure& figure, const Look& look) {
  const Figure& reference = look.reference;
  const auto if_given = [](bool given, float value) { return given ? std::optional(value) : std::nullopt; };
  switch (lie) {
    case Lie::kResized:
      // With no box to compare, it is short of the class that the witnesses name.
      if (!is_measured(look)) return figure.size.length > 0 ? shortfall(figure, *family_of(reference)) : 0;
      return figure.size.length > 0 ? std::optional(size_error(figure, reference)) : std::nullopt;
    case Lie::kReclassified:
      return if_given(figure.kind != ObjectClass::kUnknown, confusable(figure, reference) ? 0 : 1);
    case Lie::kVelocity:
      return if_given(figure.has_velocity, norm(figure.velocity - reference.velocity));
    case Lie::kTurned:
      return if_given(figure.axis != Vec2{}, std::abs(cross(figure.axis, reference.axis)));
    default:
      return norm(error_of(figure, look));
  }
}

auto is_among(std::span<const Account> accounts) {
  return [=](const Account& witness) { return contains(accounts, witness.group, &Account::group); };
}

// The witnesses of `listed` that don't list `look` as well.
int seconders(const LookList& looks, const Look& listed, const Look& look) {
  return std::max<int>(listed.others.seen - std::ranges::count_if(looks.accounts_of(listed),
                                                                  is_among(looks.accounts_of(look))),
                       0);
}

}  // namespace

int margin_against(const Examination& examination, Lie lie, const Look& look, const Look& listed) {
  const Identity& sender = examination.sender;
  const float upholding = kUpholdingShare * departure(lie, listed.claim, look).value_or(0);
  int margin = look.others.seen - 1 - (&listed == &look ? 0 : seconders(examination.looks, listed, look));
  for (const Account& account : examination.looks.accounts_of(look)) {
    if (account.group == sender.group || (account.on_trial && !sender.on_trial)) continue;
    const Figure figure{look.reference.position + account.offset,
                        account.velocity,
                        account.axis,
                        account.size,
                        account.kind,
                        account.has_velocity};
    const std::optional<float> off = departure(lie, figure, look);
    // Each was counted against the vehicle above.
    margin -= !off ? 1 : *off < upholding ? 0 : 2;
  }
  return margin;
}

bool share_a_witness(const LookList& looks, const Look& one, const Look& other) {
  return std::ranges::any_of(looks.accounts_of(one), is_among(looks.accounts_of(other)));
}

bool has_able_allies(const Ballot& others) { return others.missed > 1 || others.miss_nats >= kAllyNats; }

int margin_against_miss(const LookList& looks, const Look& missed) {
  if (missed.rests_on_outvoted) return 0;
  int allies = has_able_allies(missed.others) ? missed.others.missed : 0;
  // Its box may hide the object from those that share it, so they cast no miss. It is a second account of
  // that one only if nobody lists both.
  for (const Look& look : looks.near(missed.reference.position, kFarthestMoveM)) {
    if (look.listing == Listing::kListed && look.others.seen > allies &&
        family_of(look.reference) == family_of(missed.reference) && !share_a_witness(looks, look, missed))
      allies = look.others.seen;
  }
  return missed.others.seen - allies - 1;
}

}  // namespace harborline::judge

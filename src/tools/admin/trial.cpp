#include "admin/trial.h"

#include "base/error.h"

namespace harborline::admin {
namespace {

std::string_view word_for(Cohort cohort) { return cohort == Cohort::kMake ? "make" : "group"; }

std::string as_enrolled(Publication& next, Cohort cohort, const std::string& name) {
  if (name.empty()) throw Error("the {} has no name", word_for(cohort));
  return cohort == Cohort::kMake ? next.registry().make_as_enrolled(name)
                                 : next.registry().group_as_enrolled(name);
}

std::size_t vehicles_in(Publication& next, Cohort cohort, const std::string& name) {
  return std::ranges::count_if(next.registry().all(), [&](const auto& entry) {
    return cohort == Cohort::kMake ? make_id(entry.second.make) == make_id(name) : entry.second.group == name;
  });
}

}  // namespace

std::size_t put_on_trial(Publication& next, Cohort cohort, const std::string& name) {
  const std::string enrolled = as_enrolled(next, cohort, name);
  if (cohort == Cohort::kMake) {
    next.draft().trial_makes[make_id(enrolled)] = enrolled;
  } else {
    next.draft().trial_groups[group_id(enrolled, {})] = enrolled;
  }
  next.note("trial", enrolled, std::string(word_for(cohort)));
  return vehicles_in(next, cohort, enrolled);
}

std::size_t admit_from_trial(Publication& next, Cohort cohort, const std::string& name, bool is_forced) {
  const std::string enrolled = as_enrolled(next, cohort, name);
  const std::size_t ended = cohort == Cohort::kMake ? next.draft().trial_makes.erase(make_id(enrolled))
                                                    : next.draft().trial_groups.erase(group_id(enrolled, {}));
  if (ended == 0) throw Error("no {} named \"{}\" is on trial", word_for(cohort), name);
  const judge::MakeModel& model = next.draft().sensor_model.of(make_id(enrolled));
  const bool is_unproved =
      cohort == Cohort::kMake && !(model.has_passed && make_id(model.name) == make_id(enrolled));
  if (is_unproved && !is_forced) {
    throw Error(
        "the make \"{}\" has no published model that passed the check of `calibrate`. Publish one, or give "
        "--force, which the audit will show",
        name);
  }
  next.note("admit", enrolled,
            is_unproved ? "make, forced without a passed check" : std::string(word_for(cohort)));
  return vehicles_in(next, cohort, enrolled);
}

}  // namespace harborline::admin

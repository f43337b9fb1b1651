//! The safety rules, each of which the model can do without to show that it is needed.

use crate::{Bounds, Focus};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A replica answers only after the flush and the witness
    FlushBeforeAnswer,
    /// A secret takes three shares
    ThreeShares,
    /// A new writer reads three replicas
    ThreeReads,
    /// A replica refuses an epoch below its promise
    RefuseLowerEpoch,
    /// A read raises the promise
    ReadRaisesPromise,
    /// A new writer saves again the highest tail that it reads
    AdoptTail,
    /// A writer tells its node where the channel stands only once it has saved a veto or an update of its own there
    OutrankUnseenTails,
    /// A writer reads again before it builds on a saved update that only some of a read's answers show
    ConfirmTip,
    /// A veto counts once three replicas have flushed it
    ThreeVetoes,
    /// A replica takes no veto when it is sealed, or has promised a higher epoch
    VetoAsAnUpdate,
    /// An update that comes again under a higher stamp takes that stamp
    Restamp,
    /// Within an epoch, a later attempt outranks an earlier one
    OrderAttempts,
    /// The secret is locked in a checker's answer
    CheckBeforeRelease,
    /// A tail is checked before a read or a seal shows it
    CheckBeforeShowing,
    /// A tail is checked before it is copied
    CheckBeforeCopying,
    /// A receipt settles only the tail with its digest
    SettleByDigest,
    /// A copy replaces only a lower tail
    CopyOnlyHigher,
    /// A look settles a tail only if three accept it
    ThreeAcceptances,
    /// A tail under a higher promise does not count in a look
    LookHeedsPromise,
    /// A sealed replica's tail does not count in a look
    LookHeedsSeal,
    /// A writer offers no other update in the place of a valid one
    KeepUntilSaved,
    /// A sealed replica takes no update
    SealStopsUpdates,
    /// A copy never lifts a seal
    CopyKeepsSeal,
    /// A freeze hears from three sealed replicas, and does not go by its own state
    ThreeSeals,
    /// A freeze chooses a tail over the saved state
    ChooseTail,
    /// A freeze chooses an accepted choice over any tail
    ChooseAccepted,
    /// A replica refuses a ballot below its promise
    RefuseLowerBallot,
    /// A certificate takes three votes
    ThreeVotes,
    /// A vote leaves its state out only if the freeze has found that state saved
    NameOnlySaved,
    /// A freeze that finds no state needs three votes for that, like any other choice
    VoteOnNoState,
    /// A sealed replica gives a step's answer again only from a certified state
    RecallNeedsCertificate,
    /// A tombstone answers no seal and gives no vote
    TombstoneNeverVotes,
    /// A disk that the witness does not prove is doubted
    DoubtUnprovenDisk,
    /// A quorum counts only answers with identical vectors
    IdenticalVectors,
    /// An incarnation has a random half, so that an old disk cannot repeat one
    UniqueIncarnation,
    /// A rejoin needs one more answer for each doubted one, up to all five
    LargerRejoinQuorum,
    /// A rejoin keeps the highest promised epoch
    RejoinKeepsPromise,
    /// A rejoin keeps the highest seal
    RejoinKeepsSeal,
    /// A rejoin copies a record only from the life of the peer that listed it
    FetchFromSameLife,
    /// The assumption that at most two disks are bad at a time
    TwoBadDisks,
    /// A replica excludes another only once it has copied from two peers
    ExcludeAfterCopying,
    /// Those two are trusted
    ExcludeFromTrusted,
    /// It excludes only if the retired incarnation is still the newest when it has copied
    ExcludeWhileRetired,
    /// An exclusion shortens a rejoin to two trusted peers, and no further
    TwoExcluders,
    /// Both of those exclude the same replica
    BothExclude,
    /// What a doubted replica remembers of an exclusion does not count
    DoubtedExcludesNobody,
    /// A rejoin counts no page of a peer that still excludes the asker
    ReadmitFirst,
    /// An excluded replica needs a rejoin's quorum, though it and two peers are a majority
    ReadmitByQuorum,
    /// A doubted replica keeps a fact, but does not count among the three that save it
    OnlyTrustedSaveFacts,
    /// A lost store takes no short rejoin, so that three peers can expose the disk that it replaces
    LostStoreAsksThree,
    /// Five empty stores form no cluster by themselves
    BornOnce,
    /// Stores of different births never merge or vote together
    BirthsApart,
    /// A channel's keys depend on the birth
    KeysOfBirth,
    /// An empty store that the founding did not name counts as lost
    OnlyFoundersAreWhole,
    /// No rejoin ends while three stores are lost
    StopAtThreeLost,
    /// A disk counts as lost once another has been rebuilt in its place
    ExposeReplacedDisk,
    /// Without three trusted peers, a lost store counts only after the operator's `replace`
    ReplaceFirst,
    /// That word holds for one store, until its rejoin ends
    ReplaceOneStore,
    /// The assumption that no store is silently old from a `replace` until that rejoin ends
    RightReplace,
    /// The assumption that three disks are not silently rolled back at once
    NoThreeRollbacks,
}

impl Rule {
    /// Small bounds within which something goes wrong without this rule.
    pub fn needed_within(self) -> Bounds {
        use Rule::*;
        match self {
            ThreeShares | ThreeReads | RefuseLowerEpoch | ReadRaisesPromise | AdoptTail | Restamp
            | CopyOnlyHigher => Focus::Writers.small(),
            FlushBeforeAnswer | OrderAttempts | CheckBeforeRelease | CheckBeforeShowing
            | CheckBeforeCopying | SettleByDigest => Focus::Retries.small(),
            SealStopsUpdates
            | CopyKeepsSeal
            | ThreeSeals
            | ChooseTail
            | ChooseAccepted
            | RefuseLowerBallot
            | RecallNeedsCertificate
            | NameOnlySaved
            | ThreeVotes => Focus::Freezes.small(),
            OutrankUnseenTails | ThreeVetoes | VetoAsAnUpdate => Focus::Reads.small(),
            ConfirmTip => Bounds { attempts: 1, ..Focus::Reads.large() },
            ThreeAcceptances | LookHeedsPromise | LookHeedsSeal => Focus::Looks.small(),
            KeepUntilSaved => Bounds { epochs: 1, attempts: 2, retries: 1, ..Focus::Looks.small() },
            VoteOnNoState | TombstoneNeverVotes => Focus::Openings.small(),
            DoubtUnprovenDisk | IdenticalVectors | UniqueIncarnation | LargerRejoinQuorum => {
                Focus::Rejoins.small()
            }
            FetchFromSameLife => Bounds { late_fetches: 1, ..Focus::Rejoins.small() },
            TwoBadDisks => Bounds { restarts: 3, ..Focus::Rejoins.small() },
            ExcludeAfterCopying
            | ExcludeFromTrusted
            | TwoExcluders
            | BothExclude
            | DoubtedExcludesNobody
            | ReadmitFirst
            | ReadmitByQuorum
            | OnlyTrustedSaveFacts => Focus::Exclusion.small(),
            ExcludeWhileRetired => Bounds { slow_polls: 1, ..Focus::Exclusion.small() },
            LostStoreAsksThree => Focus::ReturningDisks.small(),
            BornOnce | BirthsApart | KeysOfBirth => Focus::Births.small(),
            OnlyFoundersAreWhole | StopAtThreeLost | ExposeReplacedDisk => Focus::ReturningDisks.small(),
            ReplaceFirst | ReplaceOneStore | RightReplace => Focus::Replacements.small(),
            NoThreeRollbacks => Bounds { rollbacks: 3, ..Focus::Replacements.small() },
            RejoinKeepsPromise => Focus::RejoinAndWriters.small(),
            RejoinKeepsSeal => Focus::RejoinAndFreezes.small(),
        }
    }
}

/// Every rule, or every rule but one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rules {
    pub without: Option<Rule>,
}

impl Rules {
    pub(crate) fn hold(self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// How many answers the quorum that `rule` sets must have.
    pub(crate) fn quorum(self, rule: Rule) -> usize {
        if self.hold(rule) { 3 } else { 2 }
    }
}
